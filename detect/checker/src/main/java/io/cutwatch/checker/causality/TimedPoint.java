package io.cutwatch.checker.causality;

import static io.cutwatch.history.HistoryFormat.NO_WALL;

import io.cutwatch.checker.index.Timeline;

/** A point of a history, with bounds on what its wall clock showed there. */
public record TimedPoint(Timeline timeline, long time, long earliestWall, long latestWall) {
  /** As a latest wall time: none is known. */
  public static final long UNBOUNDED = Long.MAX_VALUE;

  /** An event, or the opening at time 0. */
  public static TimedPoint ofEvent(Timeline timeline, long time) {
    long wall = timeline.wallAt(time);
    return new TimedPoint(timeline, time, wall, wall);
  }

  public static TimedPoint untimed(Timeline timeline, long time) {
    return new TimedPoint(timeline, time, NO_WALL, UNBOUNDED);
  }
}
