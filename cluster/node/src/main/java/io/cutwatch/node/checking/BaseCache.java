package io.cutwatch.node.checking;

import io.cutwatch.checker.base.Base;
import io.cutwatch.checker.base.KeptBases;
import io.cutwatch.ledger.LedgerView;
import io.cutwatch.ledger.Retention;
import io.cutwatch.ledger.Retention.StoredBase;
import java.util.stream.Stream;

/** The bases of one run that its checker goes by, read from the ledger once each. Thread-safe. */
final class BaseCache {
  private final LedgerView ledger;
  private final String run;
  private KeptBases latest = KeptBases.of(Base.START);

  BaseCache(LedgerView ledger, String run) {
    this.ledger = ledger;
    this.run = run;
  }

  /** As the ledger has them now. Throws {@link HistoryUnreadable} if one is dropped meanwhile. */
  synchronized KeptBases get() {
    Retention retention = ledger.retention(run);
    if (retention != null) {
      Base newest = open(retention.newest());
      boolean same = retention.oldest().equals(retention.newest());
      latest = new KeptBases(same ? newest : open(retention.oldest()), newest);
      newest.recalling(latest.oldest()); // It keeps the result, which spares the checker's thread.
    }
    return latest;
  }

  private Base open(StoredBase stored) {
    return Stream.of(latest.oldest(), latest.newest())
        .filter(base -> base.number() == stored.number())
        .findAny()
        .orElseGet(() -> HistoryUnreadable.base(ledger, run, stored).prepared());
  }
}
