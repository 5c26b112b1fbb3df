package io.cutwatch.checker.match.fixed;

import io.cutwatch.checker.index.Effort;
import io.cutwatch.checker.index.EventCursor;
import io.cutwatch.checker.index.FlagFilter;
import io.cutwatch.checker.index.Thresholds;
import io.cutwatch.checker.index.Timeline;
import io.cutwatch.checker.match.pattern.Literal;
import org.jspecify.annotations.Nullable;

/**
 * Lets a part of one plain flag pass over its intervals unread. The index counts the flag's
 * changes, so those after a recent point say how many came before it. See journal/leaps.md.
 */
final class Leaps {
  /**
   * Just before the start of an interval.
   *
   * @param raises how many lie between the part's cursor and this position
   */
  record Landing(long position, long raises, long falls) {}

  private static final long UNCOUNTED = -1;
  private static final int FIRST_LOOK_BACK = 16;

  /** A leap is not cut short by the end of a turn. */
  private static final int MOST_EVENTS_READ = 4096;

  private static final int EVENTS_PER_EFFORT = 4;

  private final Timeline timeline;
  private final int flag;
  private final boolean negated;
  private final FlagFilter filter;
  private final Effort effort;
  private final Thresholds thresholds;

  // The index's counts at the part's cursor, and a time that has no split between it and there.
  private long raises = UNCOUNTED;
  private long falls;
  private long passedTime;

  private long triedThrough;
  private long raisesAtLastLook;

  Leaps(Literal only, Effort effort, Thresholds thresholds) {
    timeline = only.process();
    flag = only.flag();
    negated = only.negated();
    filter = FlagFilter.of(flag);
    this.effort = effort;
    this.thresholds = thresholds;
  }

  /** Call whenever the part's cursor has passed all that has been read. */
  void noteEnd() {
    raises = timeline.changeCount(flag, true);
    falls = timeline.changeCount(flag, false);
    passedTime = timeline.known();
  }

  /** Call for each event that the part's cursor passes. */
  void notePassed(EventCursor cursor) {
    passedTime = cursor.time();
    if (raises != UNCOUNTED && cursor.flag() == flag) {
      raises += cursor.raises() ? 1 : 0;
      falls += cursor.raises() ? 0 : 1;
    }
  }

  void forgetCounts() {
    raises = UNCOUNTED;
  }

  /** Works out the counts at the cursor, if they are unknown and it is near the end. */
  void countAt(EventCursor cursor) {
    if (raises == UNCOUNTED && timeline.position() - cursor.passed() <= MOST_EVENTS_READ) {
      noteEnd();
      passedTime = cursor.through();
      for (var rest = new EventCursor(timeline, cursor.passed(), filter);
          rest.hasNext();
          rest.skip()) {
        effort.spend(1);
        if (rest.flag() == flag) {
          raises -= rest.raises() ? 1 : 0;
          falls -= rest.raises() ? 0 : 1;
        }
      }
    }
  }

  /** Whether the flag has kept changing since the last call, so that a later leap will be short. */
  boolean staysEasy() {
    long before = raisesAtLastLook;
    raisesAtLastLook = timeline.changeCount(flag, true);
    return raisesAtLastLook > before + 1
        && raises != UNCOUNTED
        && timeline.breaks().nextSplit(passedTime) > timeline.known();
  }

  /**
   * Before the last interval that ends by this time, and by the next split. Null if reading on from
   * the cursor's position is as cheap. The caller must go there.
   */
  @Nullable Landing leap(long from, boolean raised, long time) {
    int look = thresholds.cap(FIRST_LOOK_BACK);
    if (raises == UNCOUNTED || time <= triedThrough || timeline.position() - from <= 2L * look) {
      return null;
    }
    long limit = Math.min(time, timeline.breaks().nextSplit(passedTime) - 1);
    triedThrough = limit;
    if (limit <= passedTime) {
      return null;
    }
    long last = timeline.positionAt(Math.min(limit, timeline.known()));
    for (long first = last - look;
        timeline.position() - first <= Math.min(MOST_EVENTS_READ, first - from);
        first -= last - first) {
      Landing found = lastStartIn(first, last);
      if (found != null) {
        // A change that repeats the flag's state would begin no interval.
        boolean alternates = (raised ? 1 : 0) + found.raises - found.falls == (negated ? 1 : 0);
        raises += alternates ? found.raises : 0;
        falls += alternates ? found.falls : 0;
        return alternates ? found : null;
      }
    }
    return null;
  }

  /** Of the intervals that lie whole after one position and up to another. */
  private @Nullable Landing lastStartIn(long first, long last) {
    effort.spend(1 + (timeline.position() - first) / EVENTS_PER_EFFORT);
    long open = 0;
    long found = 0;
    int starts = 0;
    int ends = 0;
    for (var events = new EventCursor(timeline, first, filter); events.hasNext(); events.skip()) {
      if (events.flag() != flag) {
        continue;
      }
      if (events.raises() != negated) {
        open = events.position();
        starts++;
      } else if (open > 0 && events.position() <= last) {
        found = open;
        starts = 1;
        ends = 1;
      } else {
        ends++;
      }
    }
    return found == 0
        ? null
        : new Landing(
            found - 1,
            timeline.changeCount(flag, true) - (negated ? ends : starts) - raises,
            timeline.changeCount(flag, false) - (negated ? starts : ends) - falls);
  }
}
