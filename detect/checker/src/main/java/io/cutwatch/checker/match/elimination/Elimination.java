package io.cutwatch.checker.match.elimination;

import static java.util.Objects.requireNonNullElse;

import io.cutwatch.checker.causality.Answer;
import io.cutwatch.checker.causality.Patience;
import io.cutwatch.checker.causality.Starts;
import io.cutwatch.checker.index.Effort;
import io.cutwatch.checker.index.Timeline;
import io.cutwatch.history.HistoryFormat;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Objects;
import java.util.PriorityQueue;
import java.util.Set;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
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

  private static final int DROP_EFFORT = 8;

  private final WatchContext watch;
  private final Effort effort;
  private final WallLimits limits;
  private final Starts starts;

  /** The hazards by which an end may precede a start. */
  private final List<Hazard> ofOrder;

  private final List<Hazard> hazards = new ArrayList<>();
  private final PriorityQueue<Intervals> closed =
      new PriorityQueue<>(Comparator.comparingLong(Intervals::end));
  private long latestStartWall = HistoryFormat.NO_WALL;
  private long latestStart;
  private @Nullable Timeline latestStarter;
  private Consumer<Intervals> onLaterStart = part -> {};
  private boolean resumed;
  private boolean paused;
  private boolean changed;
  private @Nullable Intervals starved;
  private @Nullable Timeline awaited;
  private @Nullable Obstacle obstacle;
  private @Nullable Reading unseen;
  private @Nullable Intervals diedTooSoon;

  public Elimination(WatchContext watch) {
    this.watch = watch;
    effort = watch.shard().effort();
    limits = watch.limits();
    starts = new Starts(watch.handoffs());
    ofOrder =
        List.of(
            new MissingRecords(watch),
            new TrimmedLosses(watch),
            new MissingStamps(watch),
            new UnsentStamps(watch));
    hazards.add(new Lifetimes(watch));
    hazards.addAll(ofOrder);
    if (limits.seesDeaths()) {
      hazards.add(new LastWords());
    }
  }

  /** Drops what it can from parts that it has not seen before, until one has no interval left. */
  public Outcome decide(List<? extends Intervals> parts) {
    starts.clear(parts.size());
    latestStartWall = HistoryFormat.NO_WALL;
    return eliminate(parts, 0, true);
  }

  /**
   * Null if these very heads match. A part may lose its head.
   *
   * @param mayPassOver whether heads that can never be decided are to leave their gap
   */
  public @Nullable Obstacle judge(List<? extends Intervals> parts, BooleanSupplier mayPassOver) {
    starts.clear(parts.size());
    latestStartWall = HistoryFormat.NO_WALL;
    parts.forEach(this::findHead);
    for (Intervals part : parts) {
      if (!part.findHead() || (!part.isOpen() && isRuledOut(part))) {
        return Obstacle.ruledOut(part);
      }
    }
    return prove(parts, mayPassOver) ? null : Objects.requireNonNull(obstacle);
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
      // Mostly some head plainly goes, which spares a long search for one that stays.
      boolean quickly = starts.areFew();
      dropEnded(parts, keepUpThrough, quickly);
      boolean stuck = !changed && starved == null && !paused;
      if (stuck && !hurry && !areReady(parts)) {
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
        boolean proved = prove(parts, () -> true);
        if (!changed) {
          return proved ? Outcome.MATCHED : Outcome.UNDECIDED;
        }
      }
    }
  }

  /** Whether the causes of the heads' starts have been read, but for those that are late. */
  public boolean areReady(List<? extends Intervals> parts) {
    return parts.stream().allMatch(this::isReady);
  }

  private boolean isReady(Intervals head) {
    return watch.run().watermark().isReadyButForLate(head.timeline().number(), head.start());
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

  /** It is given each part that brings a new {@link #latestStart}. */
  public void onLaterStart(Consumer<Intervals> listener) {
    onLaterStart = listener;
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

  /** After UNDECIDED: the reason. */
  public Obstacle obstacle() {
    return Objects.requireNonNull(obstacle);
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

  /** After UNDECIDED, or an obstacle: a sighting that the heads need. */
  public @Nullable Reading unseen() {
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
      onLaterStart.accept(part);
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
      boolean known = isKnownToEndTooSoon(part);
      if (known || (quickly ? isPlainlyRuledOut(part) : isRuledOutInTime(part, keepUpThrough))) {
        effort.spend(DROP_EFFORT);
        part.dropThrough(limits.excludedThrough(part, latestStartWall));
        changed = true;
        if ((anyKept ? seekHead(part) : findHead(part)) && !part.isOpen() && !effort.exhausted()) {
          closed.add(part);
        }
      } else if (paused) {
        return;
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

  private boolean isPlainlyRuledOut(Intervals part) {
    return limits.excludesClosed(part, latestStartWall)
        || starts.plainlyFollow(part.timeline(), part.end());
  }

  /**
   * A long search must not hold up the other watches. But that of many starts outlives its turn
   * only under {@link #resume}, and a base wants its answer at once.
   */
  private boolean isRuledOutInTime(Intervals part, long keepUpThrough) {
    if (!(resumed || starts.areFew()) || keepUpThrough == Long.MAX_VALUE) {
      return isRuledOut(part);
    }
    Patience patience = watch.handoffs().patience();
    patience.begin();
    boolean out = isRuledOut(part);
    paused |= patience.ranOut() && !out;
    return out;
  }

  private boolean isRuledOut(Intervals part) {
    return limits.excludesClosed(part, latestStartWall)
        || starts.follow(part.timeline(), part.end());
  }

  /**
   * Whether nothing unknown could undo the match. Drops a head of which that can never be shown.
   */
  private boolean prove(List<? extends Intervals> parts, BooleanSupplier mayPassOver) {
    unseen = null;
    diedTooSoon = null;
    obstacle = null;
    Intervals tooLate = watch.firstTooLate(parts);
    if (tooLate != null) {
      obstacle = Obstacle.ruledOut(tooLate);
      return false;
    }
    var heads = new Hazard.Heads(parts, starts);
    List<Obstacle> undecidable = new ArrayList<>();
    for (Hazard hazard : hazards) {
      if (obstacle != null && !hazard.isUrgent()) {
        continue;
      }
      List<Obstacle> found = hazard.examine(heads);
      List<Obstacle> decidable = new ArrayList<>();
      found.forEach(each -> (each.gap() == null ? decidable : undecidable).add(each));
      if (meet(decidable, mayPassOver)) {
        return false;
      }
    }
    if (obstacle == null && !undecidable.isEmpty()) {
      if (mayPassOver.getAsBoolean()) {
        undecidable.forEach(each -> Objects.requireNonNull(each.gap()).run());
      }
      meet(undecidable, mayPassOver);
    }
    return obstacle == null;
  }

  /** Drops the closed heads that no further history can save, and returns whether it had any. */
  private boolean meet(List<Obstacle> found, BooleanSupplier mayPassOver) {
    Set<Intervals> hopeless = new LinkedHashSet<>();
    for (Obstacle each : found) {
      Intervals head = each.head();
      // One that nothing can remove outweighs the others.
      if (obstacle == null || (each.awaited() == null && obstacle.awaited() != null)) {
        obstacle = each;
      }
      awaited = each.gap() != null ? null : requireNonNullElse(each.awaited(), head.timeline());
      unseen = unseen == null ? each.sighting() : unseen;
      if (each.tooSoon() != Answer.LATE && !head.isOpen()) {
        hopeless.add(head);
        if (each.isLostHistory() && mayPassOver.getAsBoolean()) {
          watch.skippedCandidate();
        }
      } else if (each.tooSoon() == Answer.YES && head.timeline().hasEnded()) {
        diedTooSoon = head;
      } else if (each.tooSoon() == Answer.YES && watch.outages().holdsWhileDown(head)) {
        // A namesake ended it. No other of this process starts before now, so older heads can go.
        changed |= head.aliveWall() > latestStartWall;
        latestStartWall = Math.max(latestStartWall, head.aliveWall());
      }
    }
    hopeless.forEach(Intervals::drop);
    changed |= !hopeless.isEmpty();
    return !hopeless.isEmpty();
  }

  /**
   * Whether lost history hides, for good, if an open head ended before the others started. Later
   * intervals of theirs follow the same loss, so the instance has no match that can be proved.
   */
  public boolean isUnprovable(List<? extends Intervals> parts) {
    if (parts.stream().noneMatch(Elimination::isCutShort)) {
      return false;
    }
    Starts least = new Starts(watch.handoffs());
    least.clear(parts.size());
    parts.forEach(part -> least.add(part.timeline(), part.leastStart()));
    var heads = new Hazard.Heads(parts, least);
    boolean unprovable =
        ofOrder.stream()
            .flatMap(hazard -> hazard.examine(heads).stream())
            .anyMatch(each -> each.tooSoon() == Answer.LOST && isCutShort(each.head()));
    if (unprovable) {
      watch.skippedCandidate();
    }
    return unprovable;
  }

  private static boolean isCutShort(Intervals part) {
    return part.timeline().isSpent() && part.findHead() && part.isOpen() && part.isSearchedWhole();
  }
}
