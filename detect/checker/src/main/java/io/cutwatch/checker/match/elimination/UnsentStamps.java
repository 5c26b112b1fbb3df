package io.cutwatch.checker.match.elimination;

import io.cutwatch.checker.causality.RealTime;
import io.cutwatch.checker.causality.TimedPoint;
import io.cutwatch.checker.index.Signals;
import io.cutwatch.checker.index.Timeline;
import io.cutwatch.checker.match.pattern.LeastBinding;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The hazard that a head's process sent a signal with no stamp after the head's end. Nobody knows
 * who got it, so it may be a cause of any start that is not before it in real time.
 */
final class UnsentStamps implements Hazard {
  private final WatchContext watch;
  private final RealTime realTime;

  UnsentStamps(WatchContext watch) {
    this.watch = watch;
    realTime = new RealTime(watch.run());
  }

  @Override
  public List<Obstacle> examine(Heads heads) {
    List<Obstacle> found = new ArrayList<>();
    for (Intervals head : heads.parts()) {
      TimedPoint signal = signalAfter(head);
      if (signal != null && !realTime.outlasts(signal, heads.timedStarts())) {
        found.add(obstacleOf(head, heads));
      }
    }
    // The first obstacle is named, so it must not depend on which history appeared first.
    found.sort(Comparator.comparing(each -> each.head().timeline(), LeastBinding.BY_NAME));
    return found;
  }

  /** The earliest that such a signal may have left, or null if none is known to follow the head. */
  private @Nullable TimedPoint signalAfter(Intervals head) {
    Timeline own = head.timeline();
    Signals signals = own.signals();
    if (signals.isEmpty() || !head.mayEnd() || MissingStamps.isLiveOutage(watch, head)) {
      return null;
    }
    TimedPoint end = head.timedEnd();
    if (signals.isAheadAt(head.end())) {
      return end;
    }
    long wall = head.isOpen() ? Signals.NONE : signals.wallFrom(head.end());
    if (wall == Signals.NONE) {
      return null;
    }
    // A base keeps only its last signal, and an earlier one may have followed the end at once.
    boolean isTrimmed = head.end() <= watch.run().base().cutoff(own.history()).time();
    return isTrimmed ? end : new TimedPoint(own, head.end(), wall, wall);
  }

  private Obstacle obstacleOf(Intervals head, Heads heads) {
    if (!head.isOpen()) {
      List<? extends Intervals> parts = heads.parts();
      return Obstacle.undecidable(head, () -> watch.doubtGaps().passOverSent(head, parts));
    }
    long needed =
        heads.timedStarts().stream()
            .filter(start -> start.timeline() != head.timeline())
            .mapToLong(start -> realTime.firstWallAfter(start, head.timeline()))
            .max()
            .orElseThrow();
    return Obstacle.untilSeenAt(head, needed);
  }
}
