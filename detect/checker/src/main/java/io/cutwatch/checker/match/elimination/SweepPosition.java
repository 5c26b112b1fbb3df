package io.cutwatch.checker.match.elimination;

import io.cutwatch.checker.index.Timeline;
import io.cutwatch.checker.scratch.Loader;
import io.cutwatch.checker.scratch.Saver;
import io.cutwatch.history.HistoryFormat;
import org.jspecify.annotations.Nullable;

/** A place in the order in which a sweep takes starts: by wall time, then Lamport time. */
public record SweepPosition(long wall, long time) implements Comparable<SweepPosition> {
  public static final SweepPosition FIRST = new SweepPosition(HistoryFormat.NO_WALL, 0);

  public static SweepPosition of(Timeline timeline, long time) {
    return time == 0 ? FIRST : new SweepPosition(timeline.wallAt(time), time);
  }

  public static SweepPosition of(Intervals head) {
    if (head.isEndless()) {
      return new SweepPosition(head.startWall(), head.start());
    }
    return head.startsAtDeath()
        ? new SweepPosition(head.startWall(), head.start() + 1)
        : of(head.timeline(), head.start());
  }

  /**
   * A count does not wait for a live process that had yet to open. So what is true from the start
   * takes its turn at the opening.
   */
  public static SweepPosition inCount(Timeline timeline, long time) {
    return time == 0 && !timeline.isScripted()
        ? new SweepPosition(timeline.wallAt(0), 0)
        : of(timeline, time);
  }

  public static SweepPosition inCount(Intervals head) {
    SweepPosition position = of(head);
    return position.time == 0 ? inCount(head.timeline(), 0) : position;
  }

  /** Where null is later than any. */
  public static @Nullable SweepPosition earlier(
      @Nullable SweepPosition one, @Nullable SweepPosition other) {
    return one == null || (other != null && other.isBefore(one)) ? other : one;
  }

  public boolean isBefore(SweepPosition other) {
    return compareTo(other) < 0;
  }

  public void save(Saver out) {
    out.put(wall).put(time);
  }

  public static SweepPosition load(Loader in) {
    return new SweepPosition(in.nextLong(), in.nextLong());
  }

  @Override
  public int compareTo(SweepPosition other) {
    return wall != other.wall ? Long.compare(wall, other.wall) : Long.compare(time, other.time);
  }
}
