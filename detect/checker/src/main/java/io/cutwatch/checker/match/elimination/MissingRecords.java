package io.cutwatch.checker.match.elimination;

import io.cutwatch.checker.causality.Answer;
import io.cutwatch.checker.causality.Starts;
import java.util.ArrayList;
import java.util.List;

/** The hazard that records which are late or lost carried an end to a start. */
final class MissingRecords implements Hazard {
  @Override
  public List<Obstacle> examine(Heads heads) {
    List<Obstacle> found = new ArrayList<>();
    Starts starts = heads.starts();
    for (Intervals head : heads.parts()) {
      if (heads.parts().size() > 1 && head.mayEnd()) {
        Answer follows = starts.mayFollow(head.timeline(), head.end());
        if (follows != Answer.NO) {
          found.add(Obstacle.ofMissingRecords(head, follows, starts.awaited()));
        }
      }
    }
    return found;
  }

  @Override
  public boolean isUrgent() {
    return true;
  }
}
