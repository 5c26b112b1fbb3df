package io.cutwatch.checker.match;

import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Numbers the intervals of parts with several terms, which means counting them. Many instances may
 * share one part, so each count goes on from where that part was last counted.
 */
final class Numbering {
  private static final int MAX_PARTS = 4096;

  /** Interval {@code number} is the first to start at or after {@code time}. */
  private record Mark(long time, long number) {}

  private static final Mark FIRST = new Mark(0, 1);

  private final Map<List<Literal>, Mark> marks = new HashMap<>();

  /** The number of the interval with this start. {@code spare} is moved about in the counting. */
  long of(List<Literal> part, long start, TrackedIntervals spare) {
    Mark mark = marks.getOrDefault(part, FIRST);
    mark = start < mark.time / 2 ? FIRST : mark;
    long between = 0;
    spare.moveTo(Math.min(start, mark.time));
    for (; spare.findHead() && spare.start() < Math.max(start, mark.time); spare.drop()) {
      between++;
    }
    long number = mark.number + (start < mark.time ? -between : between);
    if (marks.size() == MAX_PARTS) {
      marks.clear();
    }
    marks.put(part, new Mark(start, number));
    return number;
  }
}
