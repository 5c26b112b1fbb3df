package io.cutwatch.checker.match.elimination;

import io.cutwatch.checker.causality.Answer;
import io.cutwatch.checker.causality.HiddenCauses;
import io.cutwatch.checker.causality.RealTime;
import io.cutwatch.checker.causality.TimedPoint;
import io.cutwatch.checker.match.pattern.LeastBinding;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;

/** The hazard that a stamp which is missing would have put an end before a start. */
final class MissingStamps implements Hazard {
  private final WatchContext watch;
  private final RealTime realTime;
  private final HiddenCauses hidden;

  MissingStamps(WatchContext watch) {
    this.watch = watch;
    realTime = new RealTime(watch.run());
    hidden = new HiddenCauses(watch.run(), watch.handoffs().cones());
  }

  @Override
  public List<Obstacle> examine(Heads heads) {
    if (heads.parts().size() == 1 || heads.parts().stream().noneMatch(MissingStamps::isTainted)) {
      return List.of();
    }
    // The first obstacle is named, so it must not depend on which history appeared first.
    List<? extends Intervals> parts =
        heads.parts().stream()
            .sorted(Comparator.comparing(Intervals::timeline, LeastBinding.BY_NAME))
            .toList();
    hidden.clear();
    parts.stream().filter(MissingStamps::isTainted).forEach(p -> hidden.addStart(p.timedStart()));
    List<Obstacle> found = new ArrayList<>();
    for (Intervals head : parts) {
      Answer answer =
          head.mayEnd() && !isLiveOutage(watch, head)
              ? hidden.mayInclude(lastKnown(head))
              : Answer.NO;
      if (answer == Answer.LOST
          && hidden.culprit() != null
          && !head.isOpen()
          && watch.doubtGaps().mayName(parts)) {
        answer = hidden.settleBlame(lastKnown(head));
      }
      TimedPoint doubt = answer == Answer.LOST ? hidden.culprit() : null;
      if (doubt != null) {
        found.add(obstacleOf(doubt, head, parts));
      } else if (answer != Answer.NO) {
        found.add(Obstacle.ofMissingRecords(head, answer, hidden.awaited()));
      }
    }
    return found;
  }

  /** It matches only if its name stayed down until after every start, in real time. */
  static boolean isLiveOutage(WatchContext watch, Intervals head) {
    return head.isOpen() && !head.timeline().isScripted() && watch.outages().outlastsItsLife(head);
  }

  private static boolean isTainted(Intervals part) {
    return part.timeline().breaks().isTainted(part.leastStart());
  }

  /** The end of an open head comes after all that has been read. */
  private static TimedPoint lastKnown(Intervals head) {
    TimedPoint end = head.timedEnd();
    return head.isOpen()
        ? new TimedPoint(end.timeline(), head.through(), end.earliestWall(), end.latestWall())
        : end;
  }

  /** An open head may yet be seen to outlast the doubt. */
  private Obstacle obstacleOf(TimedPoint doubt, Intervals head, List<? extends Intervals> parts) {
    if (!head.isOpen()) {
      return Obstacle.ofDoubt(head, doubt, () -> watch.doubtGaps().passOver(head, parts, doubt));
    }
    return Obstacle.untilSeenAt(head, realTime.firstWallAfter(doubt, head.timeline()));
  }
}
