package io.cutwatch.checker.match.keys;

import io.cutwatch.checker.index.Effort;
import io.cutwatch.checker.index.Thresholds;
import io.cutwatch.checker.match.elimination.Intervals;
import io.cutwatch.checker.match.pattern.Literal;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Numbers the intervals of parts with several terms from the floor, by counting them. Many
 * instances may share one part, so each count goes on from where that part was last counted.
 */
public final class Numbering {
  private static final int MAX_PARTS = 4096;

  /** Each call counts so many at least, so a count ends however little effort is left for it. */
  private static final int LEAST_COUNTED = 256;

  /** Interval {@code number} is the first to start at or after {@code time}. */
  private record Mark(long time, long number) {}

  /** So many intervals start between a mark and a start, before {@code reached}. */
  private record Count(List<Literal> part, long start, Mark mark, long reached, long between) {}

  private final Effort effort;
  private final int leastCounted;
  private final Map<List<Literal>, Mark> marks = new HashMap<>();

  /** One is enough, since the instance that was last interrupted is the first to go on. */
  private @Nullable Count unfinished;

  Numbering(Effort effort, Thresholds thresholds) {
    leastCounted = thresholds.cap(LEAST_COUNTED);
    this.effort = effort;
  }

  /** The floor has moved. */
  public void clear() {
    marks.clear();
    unfinished = null;
  }

  /** Call between detections only: a wide one needs the marks of all its parts. */
  public void forgetIfFull() {
    if (marks.size() > MAX_PARTS) {
      marks.clear();
    }
  }

  /**
   * The number of the interval with this start, or {@link Intervals#UNNUMBERED}. {@code spare} is
   * moved about in the counting.
   */
  long of(List<Literal> part, long floor, long start, TrackedIntervals spare) {
    if (start <= floor) {
      return 0;
    }
    Count count = unfinished;
    if (count != null && count.start == start && count.part.equals(part)) {
      unfinished = null;
    } else {
      Mark mark = marks.get(part);
      mark = mark == null || start - floor < mark.time - start ? new Mark(floor + 1, 1) : mark;
      count = new Count(part, start, mark, Math.min(start, mark.time), 0);
    }
    Mark mark = count.mark;
    long between = count.between;
    spare.paceBy(effort);
    spare.moveTo(count.reached);
    for (;
        spare.findHead()
            && !(spare.startsAtDeath() && spare.isOpen())
            && spare.start() < Math.max(start, mark.time);
        spare.drop()) {
      if (between - count.between >= leastCounted && effort.exhausted()) {
        unfinished = new Count(part, start, mark, spare.start(), between);
        return Intervals.UNNUMBERED;
      }
      effort.spend((long) TrackedIntervals.TERM_EFFORT * part.size());
      between += spare.start() >= count.reached && !spare.startsAtDeath() ? 1 : 0;
    }
    if (spare.isPaused()) {
      unfinished = new Count(part, start, mark, spare.from(), between);
      return Intervals.UNNUMBERED;
    }
    long number = mark.number + (start < mark.time ? -between : between);
    marks.put(part, new Mark(start, number));
    return number;
  }
}
