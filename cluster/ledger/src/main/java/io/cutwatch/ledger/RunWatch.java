package io.cutwatch.ledger;

import io.cutwatch.model.Arming;
import io.cutwatch.model.Conclusion;
import io.cutwatch.model.WatchSpec;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A watch of a run.
 *
 * @param id unique within the run. It is new each time that the name is added or re-armed, and the
 *     watch must then be checked afresh
 * @param detections how many it has, from before any re-arming too
 * @param knownDetections how many of those are on its list of known ones
 * @param earlier its armings that have ended, oldest first
 * @param conclusion null unless every share of every arming is concluded for the run's current
 *     facts
 */
public record RunWatch(
    long id,
    WatchSpec spec,
    long detections,
    long knownDetections,
    List<Arming> earlier,
    @Nullable Conclusion conclusion) {
  public String name() {
    return spec.name();
  }

  /** All that is checked for it: the earlier armings, and then the current one. */
  public List<Arming> armings() {
    return Stream.concat(earlier.stream(), Stream.of(new Arming(id, spec, null))).toList();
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
