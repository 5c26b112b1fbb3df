package io.cutwatch.checker.causality;

import static io.cutwatch.history.HistoryFormat.NO_WALL;

import io.cutwatch.checker.index.RunIndex;
import io.cutwatch.checker.index.Timeline;
import io.cutwatch.model.Clocks;
import java.util.List;

/**
 * What the wall clocks show of causes that no record does. Every message goes forward in real time,
 * so an event is no cause of anything that came before it, whatever has been lost.
 *
 * <p>The times of a trace or a log show nothing, since nobody has checked those clocks.
 */
public final class RealTime {
  private final RunIndex run;

  public RealTime(RunIndex run) {
    this.run = run;
  }

  /** False if the clocks cannot tell. */
  public boolean isBefore(TimedPoint one, TimedPoint other) {
    return hasClock(one.timeline(), one.latestWall())
        && hasClock(other.timeline(), other.earliestWall())
        && other
                .timeline()
                .viewWith(one.timeline(), run.clocks())
                .order(
                    one.latestWall(),
                    other.earliestWall(),
                    one.timeline().distanceTo(other.timeline()))
            == Clocks.Order.BEFORE;
  }

  /** Whether each of the starts on another timeline came before the end. */
  public boolean outlasts(TimedPoint end, List<TimedPoint> starts) {
    for (TimedPoint start : starts) {
      if (start.timeline() != end.timeline() && !isBefore(start, end)) {
        return false;
      }
    }
    return true;
  }

  /** The first wall time of a process that is after the point, or NO_WALL if none is known. */
  public long firstWallAfter(TimedPoint point, Timeline process) {
    if (!hasClock(point.timeline(), point.latestWall()) || process.isScripted()) {
      return NO_WALL;
    }
    return process
            .viewWith(point.timeline(), run.clocks())
            .latest(point.latestWall(), 0, point.timeline().distanceTo(process))
        + 1;
  }

  /**
   * The time of the last event up to a start, on its timeline, that came before the end; or 0. The
   * end is no cause of anything in that event's past. A receive will not do: it has no wall time.
   */
  long lastEventBefore(TimedPoint start, TimedPoint end) {
    Timeline timeline = start.timeline();
    // A prelude leaves events out, and so their times.
    long trimmed = run.base().cutoff(timeline.history()).time();
    long before = trimmed;
    long after = hasClock(timeline, start.latestWall()) ? start.time() + 1 : 0;
    for (long stride = 1; before + 1 < after; stride = Math.min(2 * stride, after)) {
      long tried = Math.max(after - stride, (before + after) >>> 1);
      if (isBefore(TimedPoint.ofEvent(timeline, tried), end)) {
        before = tried;
      } else {
        after = tried;
      }
    }
    long position = before > trimmed ? timeline.positionAt(before) : 0;
    long event = position == 0 ? 0 : timeline.timeAfter(position - 1);
    if (event > 0 && timeline.breaks().lastMissing(event) == event) {
      event = timeline.breaks().lastSplit(event);
    }
    return event > trimmed ? event : 0;
  }

  private static boolean hasClock(Timeline timeline, long wall) {
    return wall != NO_WALL && wall != TimedPoint.UNBOUNDED && !timeline.isScripted();
  }
}
