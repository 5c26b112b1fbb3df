package io.cutwatch.checker.base;

import io.cutwatch.checker.derived.FlagsOnly;
import io.cutwatch.history.HistoryFormat;
import io.cutwatch.watch.Condition;
import java.util.Collections;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Collectors;

/**
 * What the watches with one condition cannot know, since records of its flags were trimmed before
 * the first of them came. Later trims do not change it.
 *
 * @param untilMicros the latest wall time that was trimmed by then
 * @param firstSights by history, if a part that held there may have begun in those records
 */
record Blindness(long untilMicros, Map<Long, Sight> firstSights) {
  /** The last event that had been trimmed, and the wall time of the cut. */
  record Sight(long position, long wall) {}

  /** For a condition that first sees this base. */
  static Blindness at(Base base, Condition condition, long untilMicros) {
    // A prelude need not have a keyed flag's last fall, or the last change of a comparison.
    Set<FlagKind> starters =
        FlagsOnly.recorded(condition).terms().stream()
            .filter(t -> HistoryFormat.isGaugeFlag(t.flag()) || (t.negated() && t.key() != null))
            .map(FlagKind::of)
            .collect(Collectors.toSet());
    Map<Long, Sight> sights = new TreeMap<>();
    for (Cutoff at : base.cutoffs()) {
      if (!Collections.disjoint(base.abridgement(at.history()).flags(), starters)) {
        sights.put(at.history(), new Sight(at.position(), Math.min(at.wall(), untilMicros)));
      }
    }
    return new Blindness(untilMicros, sights);
  }
}
