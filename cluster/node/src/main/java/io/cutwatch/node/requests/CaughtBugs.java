package io.cutwatch.node.requests;

import io.cutwatch.ledger.Run;
import io.cutwatch.ledger.RunWatch;
import io.cutwatch.model.Conclusion;
import io.cutwatch.model.Gap;
import io.cutwatch.model.GapList;
import io.cutwatch.model.WatchProgress;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/** Finds the gaps that Cutwatch's checks of itself gave, which an operator should hear of. */
final class CaughtBugs {
  private CaughtBugs() {}

  /** The first of the run's, as a problem for the status. */
  static Optional<String> in(Run run, Map<String, WatchProgress> progress) {
    List<Gap> seen = List.of();
    for (RunWatch watch : run.watches()) {
      Conclusion conclusion = watch.conclusion();
      WatchProgress live = progress.get(watch.name());
      List<Gap> gaps = conclusion != null ? conclusion.gaps() : live != null ? live.gaps() : seen;
      // Most of a large run's gaps are those of all its watches.
      for (Gap gap : gaps.subList(GapList.commonStart(seen, gaps), gaps.size())) {
        if (gap.reason().startsWith(Gap.OF_A_BUG)) {
          return Optional.of("run " + run.name() + ", watch " + watch.name() + ": " + gap.reason());
        }
      }
      seen = gaps;
    }
    return Optional.empty();
  }
}
