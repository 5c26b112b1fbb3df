package io.cutwatch.checker.match;

import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Numbers the intervals of parts with several terms from the floor, by counting them. Many
 * instances may share one part, so each count goes on from where that part was last counted.
 */
final class Numbering {
  private static final int MAX_PARTS = 4096;

  /** Interval {@code number} is the first to start at or after {@code time}. */
  private record Mark(long time, long number) {}

  private final Map<List<Literal>, Mark> marks = new HashMap<>();

  /** The floor has moved. */
  void clear() {
    marks.clear();
  }

  /** The number of the interval with this start. {@code spare} is moved about in the counting. */
  long of(List<Literal> part, long floor, long start, TrackedIntervals spare) {
    if (start <= floor) {
      return 0;
    }
    Mark mark = marks.get(part);
    mark = mark == null || start - floor < mark.time - start ? new Mark(floor + 1, 1) : mark;
    long from = Math.min(start, mark.time);
    long between = 0;
    spare.moveTo(from);
    for (; spare.findHead() && spare.start() < Math.max(start, mark.time); spare.drop()) {
      between += spare.start() >= from ? 1 : 0;
    }
    long number = mark.number + (start < mark.time ? -between : between);
    if (marks.size() == MAX_PARTS) {
      marks.clear();
    }
    marks.put(part, new Mark(start, number));
    return number;
  }
}
