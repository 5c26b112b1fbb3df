package io.cutwatch.checker.match.elimination;

import io.cutwatch.checker.causality.Answer;
import io.cutwatch.checker.causality.LostCauses;
import io.cutwatch.checker.causality.RealTime;
import io.cutwatch.checker.causality.TimedPoint;
import io.cutwatch.checker.index.RunIndex;
import io.cutwatch.checker.index.Timeline;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The hazard that records which are late or lost carried an end to a start. Records that are on
 * their way give an answer that needs no clock, so the clocks are asked only about the others.
 */
final class MissingRecords implements Hazard {
  private final RunIndex run;
  private final RealTime realTime;
  private final LostCauses lost;

  MissingRecords(WatchContext watch) {
    run = watch.run();
    realTime = new RealTime(run);
    lost = new LostCauses(run, watch.handoffs().cones());
  }

  @Override
  public List<Obstacle> examine(Heads heads) {
    List<Obstacle> found = new ArrayList<>();
    List<TimedPoint> starts = null;
    for (Intervals head : heads.parts()) {
      if (heads.parts().size() == 1 || !head.mayEnd()) {
        continue;
      }
      Answer follows = heads.starts().mayFollow(head.timeline(), head.end());
      Timeline awaited = follows == Answer.YES ? head.timeline() : heads.starts().awaited();
      if (follows == Answer.LOST || (follows != Answer.NO && isUnexpected(awaited))) {
        starts = starts == null ? heads.timedStarts() : starts;
        if (follows == Answer.LOST) {
          follows = lost.mayCarry(head.timedEnd(), starts);
          awaited = lost.awaited();
        } else if (realTime.outlasts(head.timedEnd(), starts)) {
          follows = Answer.NO;
        }
      }
      if (follows != Answer.NO) {
        found.add(Obstacle.ofMissingRecords(head, follows, awaited));
      }
    }
    return found;
  }

  /** No more of it will come, or no host of the finished run knows of it. */
  private boolean isUnexpected(@Nullable Timeline history) {
    return history != null
        && (history.isSpent()
            || (run.hasEveryList() && !history.isOpened() && !history.readProgress().isListed()));
  }

  @Override
  public boolean isUrgent() {
    return true;
  }
}
