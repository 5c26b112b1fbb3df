package io.cutwatch.checker.causality;

import io.cutwatch.checker.index.RunIndex;
import io.cutwatch.checker.index.Timeline;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A second look at an end that lost records may have carried to a start, as far as Lamport times
 * can tell. They did not if the start's process had heard of them before the end, in real time.
 */
public final class LostCauses {
  private final RealTime realTime;
  private final Cones cones;
  private @Nullable Timeline awaited;

  public LostCauses(RunIndex run, Cones cones) {
    realTime = new RealTime(run);
    this.cones = cones;
  }

  /** Each start takes a search of its own, so of many starts it asks only the clocks. */
  public Answer mayCarry(TimedPoint end, List<TimedPoint> starts) {
    if (starts.size() > Cones.KEPT) {
      return realTime.outlasts(end, starts) ? Answer.NO : Answer.LOST;
    }
    Answer answer = Answer.NO;
    for (int i = 0; i < starts.size() && answer != Answer.LOST; i++) {
      Answer own = mayCarry(end, starts.get(i));
      answer = own == Answer.NO ? answer : own;
    }
    return answer;
  }

  private Answer mayCarry(TimedPoint end, TimedPoint start) {
    if (start.time() <= end.time() || realTime.outlasts(end, List.of(start))) {
      return Answer.NO;
    }
    Cone past = cones.of(start.timeline(), start.time());
    Answer recorded = past.contains(end.timeline(), end.time());
    awaited = recorded == Answer.LATE ? past.awaited() : awaited;
    long event = recorded == Answer.LOST ? realTime.lastEventBefore(start, end) : 0;
    if (event <= end.time()) {
      return recorded == Answer.YES ? Answer.LOST : recorded;
    }
    return beyond(cones.of(start.timeline(), event), past.missingPointsAbove(end.time()));
  }

  /** Whether some of these points, which come latest first, are not in an earlier event's past. */
  private Answer beyond(Cone earlier, List<TimedPoint> missing) {
    Timeline late = null;
    for (TimedPoint point : missing) {
      Timeline timeline = point.timeline();
      // Late records may yet show that the earlier event had heard of older ones.
      late =
          late == null && point.time() > timeline.known() && !timeline.isSpent() ? timeline : late;
      if (!earlier.reaches(timeline, point.time())) {
        awaited = late == null ? awaited : late;
        return late == null ? Answer.LOST : Answer.LATE;
      }
    }
    return Answer.NO;
  }

  /** The history that the last LATE was waiting for. */
  public @Nullable Timeline awaited() {
    return awaited;
  }
}
