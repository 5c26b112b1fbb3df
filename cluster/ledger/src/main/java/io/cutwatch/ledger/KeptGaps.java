package io.cutwatch.ledger;

import io.cutwatch.model.Conclusion;
import io.cutwatch.model.Gap;
import io.cutwatch.model.GapList;
import java.lang.ref.WeakReference;
import java.util.List;
import java.util.Objects;

/**
 * Keeps the gaps that a run's conclusions share once, though each entry of the log brings a copy.
 */
final class KeptGaps {
  private List<Gap> latest = List.of();

  /** The same as its entry had it, with which the entry's next list is compared at no cost. */
  private WeakReference<List<Gap>> asGiven = new WeakReference<>(latest);

  /** Returns an equal conclusion. */
  Conclusion share(Conclusion given) {
    List<Gap> gaps = given.gaps();
    int common = GapList.commonStart(Objects.requireNonNullElse(asGiven.get(), latest), gaps);
    latest = common == 0 ? gaps : GapList.join(latest, common, gaps.subList(common, gaps.size()));
    asGiven = new WeakReference<>(gaps);
    return given.withGaps(latest);
  }
}
