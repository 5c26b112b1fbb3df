package io.cutwatch.checker.causality;

import io.cutwatch.checker.index.RunIndex;
import io.cutwatch.checker.index.Timeline;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Whether an end could precede a start by way of lost records in trimmed history, of which the
 * preludes no longer say who had heard. They do still lead to the history of such records, so a
 * start that follows nothing of that history is in the clear.
 */
public final class UntracedLosses {
  private final RunIndex run;
  private final Cones cones;
  private @Nullable Timeline awaited;

  public UntracedLosses(RunIndex run, Cones cones) {
    this.run = run;
    this.cones = cones;
  }

  /** Never YES. */
  public Answer mayCarry(long end, Timeline timeline, long start) {
    if (start <= end) {
      return Answer.NO;
    }
    if (!run.base().keepsFirstNews()) {
      return Answer.LOST;
    }
    Cone past = cones.of(timeline, start);
    Answer answer = Answer.NO;
    for (Map.Entry<Long, Long> loss : run.base().untraced().entrySet()) {
      Answer follows =
          loss.getValue() < end ? Answer.NO : past.shows(run.timeline(loss.getKey()), 1);
      if (follows == Answer.YES) {
        return Answer.LOST;
      }
      if (follows == Answer.LATE) {
        awaited = past.awaited();
        answer = Answer.LATE;
      }
    }
    return answer;
  }

  /** The history that the last LATE was waiting for. */
  public @Nullable Timeline awaited() {
    return awaited;
  }
}
