package io.cutwatch.node.retention;

import io.cutwatch.checker.HistorySource;
import io.cutwatch.ledger.Run;
import io.cutwatch.node.peers.Peer;

/** When this node's work on a run's retention last got further. Thread-safe. */
final class Activity {
  /** Work that has got no further for so long may be stuck. */
  private static final long STALL_NANOS = Peer.Survey.PATIENCE.plusSeconds(10).toNanos();

  private final Retainer.Parts parts;
  private volatile long advancedNanos;

  Activity(Retainer.Parts parts) {
    this.parts = parts;
  }

  void advanced() {
    advancedNanos = parts.scheduler().nanoTime();
  }

  boolean isRecent() {
    return parts.scheduler().nanoTime() - advancedNanos < STALL_NANOS;
  }

  /** Each read counts as an advance. */
  HistorySource historiesOf(Run run) {
    HistorySource stored = parts.historiesOf(run.name());
    return (history, offset, into, length) -> {
      stored.read(history, offset, into, length);
      advanced();
    };
  }
}
