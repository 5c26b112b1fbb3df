package io.cutwatch.node.checking;

import io.cutwatch.checker.HistorySource;
import io.cutwatch.checker.base.Base;
import io.cutwatch.checker.base.BaseBytes;
import io.cutwatch.ledger.LedgerView;
import io.cutwatch.ledger.Retention.StoredBase;
import io.cutwatch.node.histories.Bases;
import io.cutwatch.node.histories.Histories;
import java.io.UncheckedIOException;
import org.jspecify.annotations.Nullable;

/** The store could not serve confirmed bytes. That is no fault of the reader or its snapshot. */
final class HistoryUnreadable extends UncheckedIOException {
  private static final long serialVersionUID = 1L;

  private record Wanted(long history, long end) {}

  /** Null if a base was being read. */
  private final transient @Nullable Wanted wanted;

  private HistoryUnreadable(UncheckedIOException cause, @Nullable Wanted wanted) {
    super(cause.getMessage(), cause.getCause());
    this.wanted = wanted;
  }

  /** Whether a loss covers some of the bytes, so that nothing should wait for them. */
  boolean isLoss(LedgerView ledger, String run) {
    return wanted != null
        && ledger.isLost(run, wanted.history())
        && ledger.lengthsOfLost(run).getOrDefault(wanted.history(), 0L) < wanted.end();
  }

  /** A source whose failures can be told from those of the scratch file. */
  static HistorySource thrownBy(Histories histories, String run) {
    return new HistorySource() {
      @Override
      public void read(long history, long offset, byte[] into, int length) {
        try {
          histories.read(run, history, offset, into, length);
        } catch (UncheckedIOException e) {
          throw new HistoryUnreadable(e, new Wanted(history, offset + length));
        }
      }

      @Override
      public void prefetch(long history, long offset, int length) {
        histories.prefetch(run, history, offset, length);
      }
    };
  }

  /** Likewise a base, which may be dropped while it is being read. */
  static Base base(LedgerView ledger, String run, StoredBase stored) {
    BaseBytes bytes = Bases.bytes(ledger, run);
    return Base.read(
        (base, offset, length) -> {
          try {
            return bytes.read(base, offset, length);
          } catch (UncheckedIOException e) {
            throw new HistoryUnreadable(e, null);
          }
        },
        stored.number(),
        stored.bytes());
  }
}
