package io.cutwatch.checker.match.elimination;

import io.cutwatch.checker.causality.Answer;
import io.cutwatch.checker.causality.HiddenCauses;
import io.cutwatch.checker.causality.Starts;
import io.cutwatch.checker.causality.UntracedLosses;
import io.cutwatch.checker.index.Effort;
import io.cutwatch.checker.index.Timeline;
import io.cutwatch.history.HistoryFormat;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.PriorityQueue;
import org.jspecify.annotations.Nullable;

/**
 * Garg and Waldecker's elimination: drops each head whose end precedes another head's start, until
 * none does. Starts only move forward, so a dropped interval is in no match, and the heads that
 * survive are the earliest one.
 */
public final class Elimination {
  public enum Outcome {
    MATCHED,
    /** Some part has no interval left. */
    STARVED,
    /** The heads might match, but history that is yet to arrive could say otherwise. */
    UNDECIDED,
    /** The heads might match, but the caller would rather find out later. */
    POSTPONED,
    /** The allowed effort was spent. */
    INTERRUPTED
  }

  /**
   * Why some heads are not known to match.
   *
   * @param awaited the history that could prove them after all, or null if none can
   * @param lost lost history hides whether the head ended too soon
   */
  public record Doubt(Intervals head, @Nullable Timeline awaited, boolean lost) {}

  private static final int DROP_EFFORT = 8;

  private final WatchContext watch;
  private final Effort effort;
  private final WallLimits limits;
  private final Starts starts;
  private final HiddenCauses hidden;
  private final UntracedLosses untraced;
  private final PriorityQueue<Intervals> closed =
      new PriorityQueue<>(Comparator.comparingLong(Intervals::end));
  private long latestStartWall = HistoryFormat.NO_WALL;
  private long latestStart;
  private @Nullable Timeline latestStarter;
  private boolean resumed;
  private boolean paused;
  private boolean changed;
  private @Nullable Intervals starved;
  private @Nullable Timeline awaited;
  private @Nullable Doubt doubt;
  private Deaths.@Nullable Sighting unseen;
  private @Nullable Intervals diedTooSoon;

  public Elimination(WatchContext watch) {
    this.watch = watch;
    effort = watch.shard().effort();
    limits = watch.limits();
    starts = new Starts(watch.handoffs());
    hidden = new HiddenCauses(watch.run(), watch.handoffs().cones());
    untraced = new UntracedLosses(watch.run(), watch.handoffs().cones());
  }

  /** Drops what it can from parts that it has not seen before, until one has no interval left. */
  public Outcome decide(List<? extends Intervals> parts) {
    starts.clear(parts.size());
    latestStartWall = HistoryFormat.NO_WALL;
    return eliminate(parts, 0, true);
  }

  /** Null if these very heads match. Each part must have one, and may lose it. */
  public @Nullable Doubt judge(List<? extends Intervals> parts) {
    starts.clear(parts.size());
    latestStartWall = HistoryFormat.NO_WALL;
    doubt = null;
    parts.forEach(this::findHead);
    latestStartWall = limits.orOpening(latestStartWall, parts);
    for (Intervals part : parts) {
      if (!part.isOpen() && isRuledOut(part)) {
        return new Doubt(part, null, false);
      }
    }
    return prove(parts) ? null : Objects.requireNonNull(doubt);
  }

  /**
   * Goes on with the same parts as last time, and what it had found out about their past.
   *
   * @param keepUpThrough heads that had ended by then are dropped even if some part has none
   * @param hurry whether to try to prove a match even if the causes of its starts are yet to come
   */
  public Outcome resume(List<? extends Intervals> parts, long keepUpThrough, boolean hurry) {
    if (!resumed || starts.isCluttered()) {
      resumed = true;
      starts.clear(parts.size());
    }
    return eliminate(parts, keepUpThrough, hurry);
  }

  private Outcome eliminate(List<? extends Intervals> parts, long keepUpThrough, boolean hurry) {
    while (true) {
      starved = null;
      changed = false;
      paused = false;
      parts.forEach(this::findHead);
      latestStartWall = limits.orOpening(latestStartWall, parts);
      // Mostly some head plainly goes, which spares a long search for one that stays.
      boolean quickly = starts.areFew();
      dropEnded(parts, keepUpThrough, quickly);
      boolean stuck = !changed && starved == null && !paused;
      if (stuck && !hurry && !parts.stream().allMatch(this::isReady)) {
        return Outcome.POSTPONED;
      }
      if (quickly && (stuck || keepUpThrough == Long.MAX_VALUE)) {
        dropEnded(parts, keepUpThrough, false);
      }
      if (paused || (changed && effort.exhausted())) {
        return Outcome.INTERRUPTED;
      }
      if (starved != null) {
        return Outcome.STARVED;
      }
      if (!changed) {
        boolean proved = prove(parts);
        if (!changed) {
          return proved ? Outcome.MATCHED : Outcome.UNDECIDED;
        }
      }
    }
  }

  private boolean isReady(Intervals head) {
    return watch.run().watermark().isReady(head.timeline().number(), head.start());
  }

  public Starts starts() {
    return starts;
  }

  /** Frees memory. The next {@link #resume} adds the other starts again. */
  public void keepOnlyLatestStart(int parts) {
    starts.clear(parts);
    if (latestStarter != null) {
      starts.add(latestStarter, latestStart);
    }
  }

  public long latestStart() {
    return latestStart;
  }

  /** The timeline of the {@link #latestStart}, if any start is above 0. */
  public @Nullable Timeline latestStarter() {
    return latestStarter;
  }

  /** After STARVED: a part with no interval left. */
  public @Nullable Intervals starved() {
    return starved;
  }

  /** After UNDECIDED: a history that would help. */
  public @Nullable Timeline awaited() {
    return awaited;
  }

  /**
   * After UNDECIDED: an open head whose process died too soon for these starts, and so for any
   * later.
   */
  public @Nullable Intervals diedTooSoon() {
    return diedTooSoon;
  }

  /** After UNDECIDED, or a doubt: a sighting that the heads need. */
  public Deaths.@Nullable Sighting unseen() {
    return unseen;
  }

  /** Also makes the head's start one of the {@link #starts}. */
  public boolean findHead(Intervals part) {
    boolean found = seekHead(part);
    // With no head yet, any that comes will start after all that has been searched.
    long start = found ? part.start() : part.through();
    starts.add(part.timeline(), start);
    if (start > latestStart) {
      latestStart = start;
      latestStarter = part.timeline();
    }
    latestStartWall = Math.max(latestStartWall, limits.wallAt(part.timeline(), start));
    return found;
  }

  private boolean seekHead(Intervals part) {
    boolean found = part.findHead();
    if (!found) {
      starved = part;
    }
    paused |= part.isPaused();
    return found;
  }

  /**
   * Oldest end first: that one is the likeliest to go, and a yes costs far less than a no. After a
   * no, new starts wait for the next pass, since each would make the next no search again.
   */
  private void dropEnded(List<? extends Intervals> parts, long keepUpThrough, boolean quickly) {
    closed.clear();
    for (Intervals part : parts) {
      if (part.findHead() && !part.isOpen() && (starved == null || part.end() <= keepUpThrough)) {
        closed.add(part);
      }
    }
    boolean anyKept = false;
    for (Intervals part = closed.poll(); part != null; part = closed.poll()) {
      if (starved != null && part.end() > keepUpThrough) {
        return;
      }
      // A search over thousands of processes must not hold up the other watches.
      boolean known = isKnownToEndTooSoon(part);
      if (!known && !quickly && mayPause(part, keepUpThrough)) {
        paused = true;
        return;
      }
      if (known || (quickly ? isPlainlyRuledOut(part) : isRuledOut(part))) {
        effort.spend(DROP_EFFORT);
        part.dropThrough(limits.excludedThrough(part, latestStartWall));
        changed = true;
        if ((anyKept ? seekHead(part) : findHead(part)) && !part.isOpen() && !effort.exhausted()) {
          closed.add(part);
        }
      } else {
        anyKept = true;
      }
    }
  }

  private boolean isKnownToEndTooSoon(Intervals part) {
    return resumed
        && latestStarter != null
        && watch
            .handoffs()
            .isKnown(latestStarter.number(), latestStart, part.timeline().number(), part.end());
  }

  /** Only {@link #resume} keeps what a search has found, and a base wants its answer at once. */
  private boolean mayPause(Intervals part, long keepUpThrough) {
    return resumed
        && keepUpThrough != Long.MAX_VALUE
        && !starts.areFew()
        && !limits.excludesClosed(part, latestStartWall)
        && starts.followInTime(part.timeline(), part.end()) == Answer.LATE;
  }

  private boolean isPlainlyRuledOut(Intervals part) {
    return limits.excludesClosed(part, latestStartWall)
        || starts.plainlyFollow(part.timeline(), part.end());
  }

  private boolean isRuledOut(Intervals part) {
    return limits.excludesClosed(part, latestStartWall)
        || starts.follow(part.timeline(), part.end());
  }

  /**
   * Whether nothing unknown could undo the match. Drops a head of which that can never be shown.
   */
  private boolean prove(List<? extends Intervals> parts) {
    unseen = null;
    diedTooSoon = null;
    if (watch.endedBefore(parts)) {
      return false;
    }
    boolean proved = true;
    List<Intervals> doubtful = new ArrayList<>();
    for (Intervals part : parts) {
      Answer lasted = watch.deaths().lasted(part, parts, latestStartWall);
      if (lasted == Answer.NO && !part.isOpen()) {
        drop(part);
        return false;
      }
      if (lasted == Answer.NO || lasted == Answer.LATE || (part.isOpen() && isInPrelude(part))) {
        awaited = part.timeline();
        unseen = unseen == null ? watch.deaths().awaited(part, latestStartWall) : unseen;
        boolean dead = lasted == Answer.NO && isOver(part) && !isInPrelude(part);
        diedTooSoon = dead && part.timeline().hasEnded() ? part : diedTooSoon;
        doubt(part, dead ? null : awaited, false);
        proved = false;
      } else if (lasted == Answer.LOST) {
        doubtful.add(part);
      }
    }
    if (!areConcurrent(parts, proved)) {
      return false;
    }
    for (Intervals part : doubtful) {
      if (!watch.deaths().leftUndecided(part, latestStartWall)) {
        watch.skippedCandidate();
      }
      awaited = null;
      doubt(part, null, false);
      if (!part.isOpen()) {
        drop(part);
      }
    }
    return doubtful.isEmpty();
  }

  /** A doubt that nothing can remove outweighs the others. */
  private void doubt(Intervals head, @Nullable Timeline help, boolean lost) {
    if (doubt == null || (help == null && doubt.awaited != null)) {
      doubt = new Doubt(head, help, lost);
    }
  }

  private static boolean isOver(Intervals open) {
    return open.isSearchedWhole() && (open.timeline().hasEnded() || open.timeline().isSpent());
  }

  private void drop(Intervals part) {
    doubt(part, null, false);
    part.drop();
    changed = true;
  }

  /** False at once for heads that did not last, though one that lost history hides is dropped. */
  private boolean areConcurrent(List<? extends Intervals> parts, boolean lasted) {
    boolean proved = lasted;
    for (Intervals part : parts) {
      if (parts.size() > 1 && mayEnd(part)) {
        proved &= accept(part, starts.mayFollow(part.timeline(), part.end()), starts.awaited());
      }
    }
    if (!proved || parts.size() == 1) {
      return proved;
    }
    hidden.clear();
    parts.forEach(part -> hidden.addStart(part.timeline(), part.start()));
    hidden.findSuspects();
    for (Intervals part : parts) {
      long lastKnown = part.isOpen() ? part.through() : part.end();
      if (mayEnd(part)) {
        proved &=
            accept(part, untracedMayCarry(part, parts), untraced.awaited())
                && accept(part, hidden.mayInclude(part.timeline(), lastKnown), hidden.awaited());
      }
    }
    return proved;
  }

  /**
   * Whether lost history hides, for good, if an open head ended before the others started. Later
   * intervals of theirs follow the same loss, so the instance has no match that can be proved.
   */
  public boolean isUnprovable(List<? extends Intervals> parts) {
    boolean unprovable =
        parts.size() > 1
            && parts.stream()
                .filter(part -> part.timeline().isSpent() && part.findHead() && part.isOpen())
                .filter(part -> part.isSearchedWhole() && mayEnd(part))
                .anyMatch(part -> mayEndBeforeStarts(part, parts));
    if (unprovable) {
      watch.skippedCandidate();
    }
    return unprovable;
  }

  private boolean mayEndBeforeStarts(Intervals open, List<? extends Intervals> parts) {
    Starts others = new Starts(watch.handoffs());
    others.clear(parts.size());
    hidden.clear();
    for (Intervals part : parts) {
      long start = part.findHead() ? part.start() : part.through();
      others.add(part.timeline(), start);
      hidden.addStart(part.timeline(), start);
    }
    hidden.findSuspects();
    Answer follows = others.mayFollow(open.timeline(), open.end());
    return follows == Answer.YES
        || follows == Answer.LOST
        || hidden.mayInclude(open.timeline(), open.through()) == Answer.LOST
        || untracedMayCarry(open, parts) == Answer.LOST;
  }

  private Answer untracedMayCarry(Intervals part, List<? extends Intervals> parts) {
    Answer answer = Answer.NO;
    if (watch.origin().mayHide(part.end())) {
      for (int i = 0; i < parts.size() && answer != Answer.LOST; i++) {
        Answer own = untraced.mayCarry(part.end(), parts.get(i).timeline(), parts.get(i).start());
        answer = own == Answer.NO ? answer : own;
      }
    }
    return answer;
  }

  /** A prelude leaves events out, so it says what holds only at its end. */
  private boolean isInPrelude(Intervals part) {
    return part.through() < watch.origin().floor(part.timeline());
  }

  private boolean accept(Intervals part, Answer endPrecedesAStart, @Nullable Timeline late) {
    if (endPrecedesAStart == Answer.LOST && !part.isOpen()) {
      watch.skippedCandidate();
      drop(part);
    } else if (endPrecedesAStart != Answer.NO) {
      awaited = endPrecedesAStart == Answer.LATE ? late : part.timeline();
      boolean lost =
          endPrecedesAStart != Answer.LATE && part.isSearchedWhole() && part.timeline().isSpent();
      doubt(part, lost ? null : Objects.requireNonNullElse(awaited, part.timeline()), lost);
    }
    return endPrecedesAStart == Answer.NO;
  }

  private static boolean mayEnd(Intervals part) {
    return !(part.isOpen() && part.isSearchedWhole() && part.timeline().hasEndedForGood());
  }
}
