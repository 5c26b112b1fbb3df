package io.cutwatch.checker.match.elimination;

import static io.cutwatch.history.HistoryFormat.NO_WALL;

import io.cutwatch.checker.causality.Answer;
import io.cutwatch.checker.causality.TimedPoint;
import io.cutwatch.checker.index.Timeline;
import java.util.Objects;
import java.util.function.LongPredicate;
import org.jspecify.annotations.Nullable;

/**
 * Why a head is not known to match the others.
 *
 * @param tooSoon whether it ended too soon. Never NO
 * @param awaited for LATE, the history that could prove the match
 * @param sighting for LATE, a sighting that the match needs
 * @param gap for LOST, names the gap. It is run only if the heads would otherwise match. Null if
 *     the cause is lost history, which is a gap of the whole run
 * @param doubt for LOST, the one that the head may have ended before. Some start follows it
 */
public record Obstacle(
    Intervals head,
    Answer tooSoon,
    @Nullable Timeline awaited,
    @Nullable Reading sighting,
    @Nullable Runnable gap,
    @Nullable TimedPoint doubt) {

  static Obstacle ruledOut(Intervals head) {
    return new Obstacle(head, Answer.YES, null, null, null, null);
  }

  static Obstacle late(Intervals head, Timeline awaited, @Nullable Reading sighting) {
    return new Obstacle(head, Answer.LATE, awaited, sighting, null, null);
  }

  /** For an open head that matches once its process is seen alive at this wall time, if known. */
  static Obstacle untilSeenAt(Intervals head, long wall) {
    Timeline own = head.timeline();
    if (own.isSpent()) {
      return ofMissingRecords(head, Answer.LOST, null);
    }
    boolean unseen = !own.hasEnded() && wall != NO_WALL && wall > own.lastAliveWall();
    return late(head, own, unseen ? new Reading(own, wall) : null);
  }

  static Obstacle undecidable(Intervals head, Runnable gap) {
    return new Obstacle(head, Answer.LOST, null, null, gap, null);
  }

  static Obstacle ofDoubt(Intervals head, TimedPoint doubt, Runnable gap) {
    return new Obstacle(head, Answer.LOST, null, null, gap, doubt);
  }

  /**
   * From an answer other than NO to whether missing records put the head's end before a start. An
   * open head waits for more of its own history, as long as any can come.
   */
  static Obstacle ofMissingRecords(Intervals head, Answer endPrecedes, @Nullable Timeline late) {
    Timeline own = head.timeline();
    if (endPrecedes == Answer.LATE) {
      return late(head, Objects.requireNonNullElse(late, own), null);
    }
    boolean lost =
        (endPrecedes == Answer.LOST && !head.isOpen())
            || (head.isSearchedWhole() && own.endsInALoss());
    return lost ? new Obstacle(head, Answer.LOST, null, null, null, null) : late(head, own, null);
  }

  /**
   * Whether a sweep must wait here. It passes over an open head if the run's finish should have
   * brought all that the head needs.
   *
   * @param isAllRead up to a wall time
   */
  public boolean holdsUpASweep(LongPredicate isAllRead) {
    return awaited != null
        && !(head.isOpen() && isAllRead.test(sighting == null ? NO_WALL : sighting.micros()));
  }

  public boolean isLostHistory() {
    return tooSoon == Answer.LOST && gap == null;
  }
}
