package io.cutwatch.checker.match.elimination;

import io.cutwatch.checker.causality.Answer;
import io.cutwatch.checker.causality.Cone;
import io.cutwatch.checker.causality.RealTime;
import io.cutwatch.checker.causality.TimedPoint;
import io.cutwatch.checker.index.Signals;
import io.cutwatch.checker.index.Timeline;
import io.cutwatch.checker.match.pattern.LeastBinding;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * The hazard that a signal with no stamp followed a head's end, on its own process or on one that
 * had heard of that. Nobody knows who got it, so it may be a cause of any start that is not before
 * it in real time.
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
    Set<Timeline> signallers = watch.run().signallers();
    for (Intervals head : heads.parts()) {
      TimedPoint signal = signalAfter(head);
      if (signal != null && !realTime.outlasts(signal, heads.timedStarts())) {
        found.add(obstacleOf(head, heads));
      } else if (!signallers.isEmpty() && mayEndBeforeAStart(head, heads)) {
        signallers.stream()
            .filter(relay -> relay != head.timeline())
            .map(relay -> obstacleAt(relay, head, heads))
            .filter(Objects::nonNull)
            .findFirst()
            .ifPresent(found::add);
      }
    }
    // The first obstacle is named, so it must not depend on which history appeared first.
    found.sort(Comparator.comparing(each -> each.head().timeline(), LeastBinding.BY_NAME));
    return found;
  }

  private boolean mayEndBeforeAStart(Intervals head, Heads heads) {
    return head.mayEnd()
        && !MissingStamps.isLiveOutage(watch, head)
        && !realTime.outlasts(head.timedEnd(), heads.timedStarts());
  }

  /** Of the relay's signals that some other start may follow, the last has heard the most. */
  private @Nullable Obstacle obstacleAt(Timeline relay, Intervals head, Heads heads) {
    List<TimedPoint> others =
        heads.timedStarts().stream().filter(start -> start.timeline() != head.timeline()).toList();
    long end = head.isOpen() ? head.through() + 1 : head.end();
    long time =
        relay
            .signals()
            .lastFrom(
                end,
                relay.known(),
                wall -> !realTime.outlasts(new TimedPoint(relay, end, wall, wall), others));
    if (time == Signals.NONE) {
      return null;
    }
    Cone past = watch.handoffs().cones().of(relay, time);
    Answer heard = past.contains(head.timeline(), end);
    if (heard == Answer.YES && !head.isOpen()) {
      TimedPoint sent = TimedPoint.ofEvent(relay, time);
      return Obstacle.undecidable(
          head, () -> watch.doubtGaps().passOverSent(head, heads.parts(), sent));
    }
    return heard == Answer.NO ? null : Obstacle.ofMissingRecords(head, heard, past.awaited());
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
      TimedPoint sent = TimedPoint.ofEvent(head.timeline(), head.end());
      return Obstacle.undecidable(head, () -> watch.doubtGaps().passOverSent(head, parts, sent));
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
