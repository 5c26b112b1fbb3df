package io.cutwatch.checker.match.cycles;

import io.cutwatch.checker.index.Timeline;
import io.cutwatch.checker.match.pattern.LeastBinding;

/** An arc's place in the sweep. It is the same on every checker, and rises along each history. */
record Rank(long wall, long time, Timeline process) implements Comparable<Rank> {
  @Override
  public int compareTo(Rank other) {
    if (wall != other.wall) {
      return Long.compare(wall, other.wall);
    }
    return time != other.time
        ? Long.compare(time, other.time)
        : LeastBinding.BY_NAME.compare(process, other.process);
  }
}
