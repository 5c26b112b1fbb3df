package io.cutwatch.checker.match.elimination;

import java.util.List;

/**
 * The hazard that a death began a head after another head's end, by what its process heard last.
 * With vector stamps that is in the past of no event, and so in no start's cone.
 */
final class LastWords implements Hazard {
  @Override
  public List<Obstacle> examine(Heads heads) {
    return heads.parts().stream()
        .filter(dead -> dead.startsAtDeath() && !dead.timeline().isDirect())
        .flatMap(
            dead ->
                heads.parts().stream()
                    .filter(head -> head != dead && hasHeardOfEnd(dead, head))
                    .map(
                        head ->
                            head.isOpen()
                                ? Obstacle.late(head, head.timeline(), null)
                                : Obstacle.ruledOut(head)))
        .toList();
  }

  private static boolean hasHeardOfEnd(Intervals dead, Intervals head) {
    return KnownLifetime.heardAfterLastEvent(dead.timeline(), dead.start(), head.timeline())
        >= head.end();
  }

  @Override
  public boolean isUrgent() {
    return true;
  }
}
