package io.cutwatch.ledger;

import io.cutwatch.model.Conclusion;
import io.cutwatch.model.WatchSpec;
import org.jspecify.annotations.Nullable;

/**
 * A watch of a run.
 *
 * @param id unique within the run. It is new each time that the name is added or re-armed, and the
 *     watch must then be checked afresh
 * @param detections how many it has, from before any re-arming too
 * @param conclusion null unless every share of the watch is concluded for the run's current facts
 */
public record Watch(long id, WatchSpec spec, long detections, @Nullable Conclusion conclusion) {
  public String name() {
    return spec.name();
  }

  public Verdict verdict() {
    if (detections > 0) {
      return Verdict.DETECTED;
    }
    return conclusion != null && conclusion.gaps().isEmpty()
        ? Verdict.NEVER_HELD
        : Verdict.INCOMPLETE;
  }
}
