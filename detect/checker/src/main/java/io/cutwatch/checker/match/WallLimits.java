package io.cutwatch.checker.match;

import io.cutwatch.checker.index.Timeline;
import io.cutwatch.probe.internal.HistoryFormat;
import org.jspecify.annotations.Nullable;

/**
 * What a watch asks of the wall clocks: WITHIN, and a time by which nothing may have ended. Nor may
 * anything have ended before its origin.
 */
record WallLimits(@Nullable Long withinMicros, @Nullable Long sinceMicros, Origin origin) {
  boolean any() {
    return withinMicros != null || sinceMicros != null;
  }

  /** The wall time of a point, if it matters to these limits. */
  long wallAt(Timeline timeline, long time) {
    return withinMicros == null || time == 0 ? HistoryFormat.NO_WALL : timeline.wallAt(time);
  }

  /**
   * Whether an interval that ends with this event is out, given a start at that wall time. If not,
   * one that a restart ended has yet to be judged by {@link Deaths}.
   */
  boolean excludesEnd(Timeline timeline, long end, long startWall) {
    return end <= origin.floor(timeline)
        || (any() && excludesAlive(timeline.endsBy(end), startWall));
  }

  /** As {@link #excludesEnd}, were its process to have died when it was last seen. */
  boolean excludesSeenEnd(Timeline timeline, long end, long startWall) {
    return end <= origin.floor(timeline) || excludesAlive(timeline.lastAliveBefore(end), startWall);
  }

  /** Whether an interval that lasts until this wall time is too short. */
  boolean excludesAlive(long aliveWall, long startWall) {
    return isTooEarly(aliveWall, startWall) || (sinceMicros != null && aliveWall < sinceMicros);
  }

  boolean isTooEarly(long endWall, long startWall) {
    return withinMicros != null
        && endWall < startWall - Math.min(withinMicros, -HistoryFormat.NO_WALL);
  }
}
