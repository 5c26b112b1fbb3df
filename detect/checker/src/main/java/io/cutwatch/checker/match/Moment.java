package io.cutwatch.checker.match;

import io.cutwatch.checker.index.Timeline;
import io.cutwatch.probe.internal.HistoryFormat;
import org.jspecify.annotations.Nullable;

/** A place in the order in which a {@link Sweep} takes starts: by wall time, then Lamport time. */
record Moment(long wall, long time) implements Comparable<Moment> {
  static final Moment FIRST = new Moment(HistoryFormat.NO_WALL, 0);

  static Moment of(Timeline timeline, long time) {
    return time == 0 ? FIRST : new Moment(timeline.wallAt(time), time);
  }

  /** Where null is later than any. */
  static @Nullable Moment earlier(@Nullable Moment one, @Nullable Moment other) {
    return one == null || (other != null && other.isBefore(one)) ? other : one;
  }

  boolean isBefore(Moment other) {
    return compareTo(other) < 0;
  }

  @Override
  public int compareTo(Moment other) {
    return wall != other.wall ? Long.compare(wall, other.wall) : Long.compare(time, other.time);
  }
}
