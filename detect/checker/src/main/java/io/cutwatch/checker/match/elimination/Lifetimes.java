package io.cutwatch.checker.match.elimination;

import static java.util.Objects.requireNonNull;

import io.cutwatch.checker.causality.Answer;
import io.cutwatch.checker.index.Timeline;
import io.cutwatch.model.Gap;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** The hazard that a head, or its process, did not last long enough on the wall clock. */
public final class Lifetimes implements Hazard {
  private final WatchContext watch;

  public Lifetimes(WatchContext watch) {
    this.watch = watch;
  }

  @Override
  public List<Obstacle> examine(Heads heads) {
    List<? extends Intervals> parts = heads.parts();
    List<Lasted> all =
        watch.usesWallClock() || parts.stream().anyMatch(Intervals::isNotOnce)
            ? new Durations(watch, parts).judgeAll()
            : parts.stream().map(any -> Lasted.YES).toList();
    if (!all.contains(Lasted.NO)) {
      all.stream().map(Lasted::takeover).filter(Objects::nonNull).forEach(watch.wallGaps()::assume);
    }
    List<Obstacle> found = new ArrayList<>();
    for (int i = 0; i < all.size(); i++) {
      Obstacle obstacle = obstacleOf(parts.get(i), all.get(i));
      if (all.get(i).answer() == Answer.NO
          && parts.get(i).isOpen()
          && parts.get(i).timeline().hasEnded()) {
        watch.nearMisses().diedTooSoon(parts.get(i), parts);
      }
      if (obstacle != null && obstacle.tooSoon() == Answer.YES && !parts.get(i).isOpen()) {
        return List.of(obstacle);
      } else if (obstacle != null) {
        found.add(obstacle);
      }
    }
    return found;
  }

  private @Nullable Obstacle obstacleOf(Intervals head, Lasted lasted) {
    // A prelude leaves events out, so it says what holds only at its end.
    if (head.isOpen() && head.through() < watch.origin().floor(head.timeline())) {
      return Obstacle.late(head, head.timeline(), null);
    }
    return switch (lasted.answer()) {
      case YES -> null;
      case NO -> Obstacle.ruledOut(head);
      case LATE -> Obstacle.late(head, requireNonNull(lasted.awaited()), lasted.sighting());
      case LOST -> Obstacle.undecidable(head, () -> name(head, lasted.gap()));
    };
  }

  private void name(Intervals head, @Nullable Gap gap) {
    if (gap == null) {
      watch.skippedCandidate();
    } else {
      watch.wallGaps().add(head, gap);
    }
  }

  /**
   * Of these parts, those with an open head that can give neither a match nor a new gap as things
   * stand.
   */
  public List<Intervals> exhausted(List<? extends Intervals> heads) {
    if (!watch.usesWallClock()) {
      return List.of();
    }
    var durations = new Durations(watch, heads);
    return heads.stream()
        .filter(head -> head.findHead() && head.isOpen() && isFinal(head, durations.judge(head)))
        .map(Intervals.class::cast)
        .toList();
  }

  /** Whether a head may match only by what its process heard, which a base would not keep. */
  public boolean needReceives(List<? extends Intervals> heads) {
    if (!watch.usesWallClock()) {
      return false;
    }
    var durations = new Durations(watch, heads);
    for (Intervals head : heads) {
      Lasted lasted = durations.judge(head);
      boolean isLostHistory = lasted.answer() == Answer.LOST && lasted.gap() == null;
      if (durations.askedWhatItHeard(head) && !isLostHistory && !isFinal(head, lasted)) {
        return true;
      }
    }
    return false;
  }

  private boolean isFinal(Intervals head, Lasted lasted) {
    Gap gap = lasted.gap();
    return lasted.answer() == Answer.NO || (gap != null && watch.wallGaps().has(head, gap));
  }

  /** Whether none of the parts has a start, so that FOR counts from their first opening. */
  public boolean countFromOpening(List<? extends Intervals> parts) {
    return watch.limits().hasFor()
        && parts.stream().allMatch(Intervals::findHead)
        && new Durations(watch, parts).countFromOpening();
  }

  /** The process whose start asks the most of this head, or null if none has a start. */
  public @Nullable Timeline hardestStartFor(Intervals head, List<? extends Intervals> parts) {
    return parts.stream().allMatch(Intervals::findHead)
        ? new Durations(watch, parts).hardestStartFor(head)
        : null;
  }
}
