package io.cutwatch.node.retention;

import io.cutwatch.ledger.Retention;
import io.cutwatch.ledger.Retention.StoredBase;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Dates a run's bases by when this node first saw them. Their own dates are by their makers'
 * clocks, which may be hours from this one.
 */
final class BaseDates {
  /** By the maker's date, which a base that is made again for a late watch keeps. */
  private Map<Long, Long> ownDates = Map.of();

  /** Bases from before the first call keep their dates, or each restart would make them young. */
  Retention byOwnClock(Retention retention, long nowMicros) {
    Map<Long, Long> dates = new HashMap<>();
    for (StoredBase base : retention.bases()) {
      long made = base.madeMicros();
      long firstSight = ownDates.isEmpty() ? made : nowMicros;
      dates.put(made, Math.min(nowMicros, ownDates.getOrDefault(made, firstSight)));
    }
    ownDates = dates;
    List<StoredBase> dated = retention.bases().stream().map(this::redated).toList();
    return new Retention(retention.retainMillis(), dated);
  }

  private StoredBase redated(StoredBase base) {
    long own = ownDates.getOrDefault(base.madeMicros(), base.madeMicros());
    return new StoredBase(base.number(), base.bytes(), own, base.lastWatchId());
  }
}
