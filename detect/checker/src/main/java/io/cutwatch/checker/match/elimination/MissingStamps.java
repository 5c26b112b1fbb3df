package io.cutwatch.checker.match.elimination;

import io.cutwatch.checker.causality.Answer;
import io.cutwatch.checker.causality.HiddenCauses;
import java.util.ArrayList;
import java.util.List;

/** The hazard of {@link HiddenCauses}. */
final class MissingStamps implements Hazard {
  private final HiddenCauses hidden;

  MissingStamps(WatchContext watch) {
    hidden = new HiddenCauses(watch.run(), watch.handoffs().cones());
  }

  @Override
  public List<Obstacle> examine(Heads heads) {
    List<Obstacle> found = new ArrayList<>();
    if (heads.parts().size() == 1) {
      return found;
    }
    hidden.clear();
    heads.parts().forEach(part -> hidden.addStart(part.timeline(), part.leastStart()));
    hidden.findSuspects();
    for (Intervals head : heads.parts()) {
      if (head.mayEnd()) {
        Answer answer =
            hidden.mayInclude(head.timeline(), head.isOpen() ? head.through() : head.end());
        if (answer != Answer.NO) {
          found.add(Obstacle.ofMissingRecords(head, answer, hidden.awaited()));
        }
      }
    }
    return found;
  }
}
