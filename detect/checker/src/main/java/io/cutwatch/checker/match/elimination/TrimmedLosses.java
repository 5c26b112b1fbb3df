package io.cutwatch.checker.match.elimination;

import io.cutwatch.checker.causality.Answer;
import io.cutwatch.checker.causality.RealTime;
import io.cutwatch.checker.causality.UntracedLosses;
import java.util.ArrayList;
import java.util.List;

/** The hazard of {@link UntracedLosses}. */
final class TrimmedLosses implements Hazard {
  private final WatchContext watch;
  private final RealTime realTime;
  private final UntracedLosses untraced;

  TrimmedLosses(WatchContext watch) {
    this.watch = watch;
    realTime = new RealTime(watch.run());
    untraced = new UntracedLosses(watch.run(), watch.handoffs().cones());
  }

  @Override
  public List<Obstacle> examine(Heads heads) {
    List<Obstacle> found = new ArrayList<>();
    for (Intervals head : heads.parts()) {
      if (heads.parts().size() > 1 && head.mayEnd() && watch.origin().mayHide(head.end())) {
        Answer carried = mayCarry(head, heads.parts());
        if (carried != Answer.NO) {
          found.add(Obstacle.ofMissingRecords(head, carried, untraced.awaited()));
        }
      }
    }
    return found;
  }

  private Answer mayCarry(Intervals head, List<? extends Intervals> parts) {
    Answer answer = Answer.NO;
    for (int i = 0; i < parts.size() && answer != Answer.LOST; i++) {
      Intervals other = parts.get(i);
      Answer own =
          realTime.isBefore(other.timedStart(), head.timedEnd())
              ? Answer.NO
              : untraced.mayCarry(head.end(), other.timeline(), other.leastStart());
      answer = own == Answer.NO ? answer : own;
    }
    return answer;
  }
}
