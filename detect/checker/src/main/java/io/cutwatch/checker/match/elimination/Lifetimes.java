package io.cutwatch.checker.match.elimination;

import io.cutwatch.checker.causality.Answer;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The hazard that a head, or its process, did not last until the others began. */
final class Lifetimes implements Hazard {
  private final WatchContext watch;

  Lifetimes(WatchContext watch) {
    this.watch = watch;
  }

  @Override
  public List<Obstacle> examine(Heads heads) {
    List<Obstacle> found = new ArrayList<>();
    for (Intervals head : heads.parts()) {
      Obstacle obstacle = examine(head, heads);
      if (obstacle != null && obstacle.tooSoon() == Answer.YES && !head.isOpen()) {
        return List.of(obstacle);
      } else if (obstacle != null) {
        found.add(obstacle);
      }
    }
    return found;
  }

  private @Nullable Obstacle examine(Intervals head, Heads heads) {
    long startWall = heads.latestStartWall();
    Answer lasted = watch.deaths().lasted(head, heads.parts(), startWall);
    // A prelude leaves events out, so it says what holds only at its end.
    boolean inPrelude = head.isOpen() && head.through() < watch.origin().floor(head.timeline());
    if (lasted == Answer.NO && !inPrelude && (!head.isOpen() || isOver(head))) {
      return Obstacle.ruledOut(head);
    }
    if (lasted == Answer.NO || lasted == Answer.LATE || inPrelude) {
      return Obstacle.late(head, head.timeline(), watch.deaths().awaited(head, startWall));
    }
    return lasted == Answer.LOST ? Obstacle.undecidable(head, () -> name(head, startWall)) : null;
  }

  private static boolean isOver(Intervals open) {
    return open.isSearchedWhole() && (open.timeline().hasEnded() || open.timeline().isSpent());
  }

  private void name(Intervals head, long startWall) {
    if (!watch.deaths().leftUndecided(head, startWall)) {
      watch.skippedCandidate();
    }
  }
}
