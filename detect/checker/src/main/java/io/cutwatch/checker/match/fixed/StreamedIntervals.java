package io.cutwatch.checker.match.fixed;

import io.cutwatch.checker.base.Base;
import io.cutwatch.checker.index.Breaks;
import io.cutwatch.checker.index.Effort;
import io.cutwatch.checker.index.EventCursor;
import io.cutwatch.checker.index.FlagFilter;
import io.cutwatch.checker.index.FlagNames;
import io.cutwatch.checker.index.Key;
import io.cutwatch.checker.index.Timeline;
import io.cutwatch.checker.match.elimination.Intervals;
import io.cutwatch.checker.match.elimination.WatchContext;
import io.cutwatch.checker.match.pattern.Literal;
import io.cutwatch.checker.scratch.Loader;
import io.cutwatch.checker.scratch.Saver;
import io.cutwatch.model.Insight;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Reads intervals straight from a history, never past the head: the history is the queue. */
public final class StreamedIntervals implements Intervals {
  private static final long NONE = -1;
  private static final int LOOKUP_EFFORT = 20_000;

  private final Timeline timeline;
  private final Literal[] literals;
  private final Key[] keys;
  private final EventCursor cursor;
  private final WatchContext watch;
  private final Effort effort;
  private final DroppedIntervals drops;
  private final int index;

  /** Only for a part of one plain flag. */
  private final @Nullable Leaps leaps;

  private final boolean[] raised;
  private boolean inGap;

  /** The intervals that start by this time were counted by a base. NONE before the first search. */
  private long countedThrough = NONE;

  private long number;
  private long start = NONE;
  private long end = NONE;

  /** With no other head, the time at which the history ended with the part false; or NONE. */
  private long death = NONE;

  /** When the last of the part's flags fell, by itself or at a split. */
  private long lastFall;

  private final Map<Timeline, NamesakeFlags> namesakes = new HashMap<>(0);

  /**
   * When the cursor was last at the end: the time, the position, and how many changes of the part's
   * flags had been read. While that count stays, the events of other flags need not be looked at.
   */
  private long searchedThrough = NONE;

  private long searchedPosition = NONE;
  private long changesSearched = NONE;

  public StreamedIntervals(
      List<Literal> part, WatchContext watch, DroppedIntervals drops, int index) {
    this.drops = drops;
    this.index = index;
    this.watch = watch;
    effort = watch.shard().effort();
    literals = part.toArray(Literal[]::new);
    keys = part.stream().map(literal -> Key.of(literal.key())).toArray(Key[]::new);
    timeline = literals[0].process();
    int[] flags = part.stream().mapToInt(Literal::flag).toArray();
    cursor = new EventCursor(timeline, 0, FlagFilter.of(flags));
    raised = new boolean[literals.length];
    boolean plain = flags.length == 1 && !FlagNames.isKeyed(flags[0]);
    leaps = plain ? new Leaps(literals[0], effort, watch.run().thresholds()) : null;

    inGap = timeline.breaks().isForked();
    startIfHolding(0);
  }

  @Override
  public boolean findHead() {
    if (countedThrough == NONE && (!effort.exhausted() || !cursor.hasNext())) {
      takeBasesCount();
    }
    if (end == NONE && timeline.position() != searchedPosition) {
      search();
    }
    boolean down = start == NONE && timeline.hasEnded();
    death = down && watch.outages().startsAtDeath(literals(), through()) ? through() : NONE;
    return hasHead();
  }

  private void search() {
    long changes = 0;
    for (Literal literal : literals) {
      changes += timeline.changeCount(literal.flag(), true);
      changes += timeline.changeCount(literal.flag(), false);
    }
    if (changes == changesSearched
        && timeline.breaks().nextSplit(searchedThrough) == Breaks.NEVER) {
      cursor.skipAll();
    }
    changesSearched = NONE;
    while (end == NONE && cursor.hasNext() && !effort.exhausted()) {
      effort.spend(1);
      cursor.chargeBlocksTo(effort);
      if (apply()) {
        if (start == NONE) {
          startIfHolding(cursor.time());
        } else {
          end = cursor.time();
        }
      }
      if (leaps != null) {
        leaps.notePassed(cursor);
      }
      cursor.skip();
    }
    if (!cursor.hasNext()) {
      if (leaps != null) {
        leaps.noteEnd();
      }
      searchedThrough = timeline.known();
      searchedPosition = timeline.position();
      changesSearched = changes;
    }
  }

  private void takeBasesCount() {
    countedThrough = watch.run().base().cutoff(timeline.history()).time();
    effort.spend(countedThrough > 0 ? LOOKUP_EFFORT : 0);
    number = watch.origin().startedInTrimmed(List.of(literals));
  }

  boolean hasFlag(int flag) {
    for (Literal literal : literals) {
      if (literal.flag() == flag) {
        return true;
      }
    }
    return false;
  }

  boolean isFarBehind() {
    return cursor.isFarBehind();
  }

  boolean hasPassed(Base base) {
    return cursor.hasPassed(base);
  }

  @Override
  public boolean isPaused() {
    return end == NONE && cursor.hasNext();
  }

  /** Takes the next event, and says whether it could start or end an interval. */
  private boolean apply() {
    int flag = cursor.flag();
    if (flag == FlagNames.NONE && cursor.splits()) {
      long time = cursor.time();
      inGap =
          timeline.breaks().isInGap(time)
              || Arrays.stream(literals).anyMatch(term -> term.isHiddenAt(time));
      if (cursor.clearsFlags()) {
        lastFall = isAnyRaised() ? time : lastFall;
        Arrays.fill(raised, false);
      }
      return true;
    }
    boolean changed = false;
    for (int i = 0; i < literals.length; i++) {
      if (literals[i].flag() == flag
          && raised[i] != cursor.raises()
          && keys[i].equals(cursor.key())) {
        raised[i] = !raised[i];
        lastFall = raised[i] ? lastFall : cursor.time();
        changed = true;
      }
    }
    return changed;
  }

  private boolean isAnyRaised() {
    return IntStream.range(0, raised.length).anyMatch(i -> raised[i]);
  }

  private boolean holds() {
    boolean holds = !inGap;
    for (int i = 0; i < literals.length; i++) {
      holds &= raised[i] != literals[i].negated();
    }
    return holds;
  }

  private void startIfHolding(long time) {
    if (holds()) {
      start = time;
      number += time > countedThrough ? 1 : 0;
    }
  }

  @Override
  public void drop() {
    drops.dropped(index, start, end, lastFall);
    long ended = end;
    start = NONE;
    end = NONE;
    // A restart can end one interval and start the next.
    startIfHolding(ended);
  }

  /** May drop some of the intervals that end by this time, if that spares reading them. */
  void leapTowards(long time) {
    if (leaps == null || !cursor.hasPassed(watch.run().base()) || countedThrough == NONE) {
      return;
    }
    Leaps.Landing landing = inGap ? null : leaps.leap(cursor.passed(), raised[0], time);
    if (landing == null) {
      return;
    }
    if (end != NONE) {
      drop();
    }
    boolean negated = literals[0].negated();
    number += negated ? landing.falls() : landing.raises();
    raised[0] = negated;
    start = NONE;
    changesSearched = NONE;
    cursor.skipThrough(landing.position());
  }

  /** Whether it may leave its intervals unread for now. Ask once in a while. */
  boolean canLeapLater() {
    return leaps != null && leaps.staysEasy() && !inGap;
  }

  void prepareToLeap() {
    if (leaps != null) {
      leaps.countAt(cursor);
    }
  }

  @Override
  public Timeline timeline() {
    return timeline;
  }

  @Override
  public List<Literal> literals() {
    return List.of(literals);
  }

  @Override
  public long start() {
    return startsAtDeath() ? death : start;
  }

  @Override
  public boolean startsAtDeath() {
    return death != NONE;
  }

  @Override
  public long lastFall() {
    return startsAtDeath() && isAnyRaised() ? death + 1 : lastFall;
  }

  @Override
  public long firstUpOn(Timeline namesake, long time) {
    return namesakes
        .computeIfAbsent(namesake, first -> new NamesakeFlags(literals(), namesake, watch))
        .firstUp(time);
  }

  @Override
  public long end() {
    return isOpen() ? through() + 1 : end;
  }

  @Override
  public boolean isOpen() {
    return end == NONE;
  }

  @Override
  public long number() {
    return number + (startsAtDeath() ? 1 : 0);
  }

  @Override
  public long through() {
    return cursor.through();
  }

  boolean hasHead() {
    return start != NONE || startsAtDeath();
  }

  List<String> terms() {
    return Literal.spell(List.of(literals));
  }

  Insight.PartCount count() {
    Literal only = literals[0];
    boolean counted =
        literals.length == 1
            && !only.negated()
            && !FlagNames.isKeyed(only.flag())
            && timeline.breaks().holeCount() == 0;
    // The restart that ended the head may have started the next.
    long started = number() + (end != NONE && end > countedThrough && holds() ? 1 : 0);
    long held = counted ? Math.max(started, timeline.totalChanges(only.flag(), true)) : started;
    boolean exact = (counted || isSearchedWhole()) && !watch.origin().isBlind();
    return new Insight.PartCount(terms(), held, exact);
  }

  void save(Saver out) {
    cursor.save(out.put(inGap).put(countedThrough).put(number).put(start).put(end).put(lastFall));
    for (boolean value : raised) {
      out.put(value);
    }
  }

  void load(Loader in) {
    inGap = in.nextBoolean();
    countedThrough = in.nextLong();
    number = in.nextLong();
    start = in.nextLong();
    end = in.nextLong();
    lastFall = in.nextLong();
    cursor.load(in);
    if (leaps != null) {
      leaps.forgetCounts();
    }
    for (int i = 0; i < raised.length; i++) {
      raised[i] = in.nextBoolean();
    }
  }
}
