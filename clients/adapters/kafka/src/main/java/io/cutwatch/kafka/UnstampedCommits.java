package io.cutwatch.kafka;

import io.cutwatch.probe.Probe;

/**
 * A {@code read_committed} consumer gets a record only after its commit, which no interceptor sees
 * or can stamp. What its process does next may depend on that, and so follows a gap. Thread-safe.
 */
final class UnstampedCommits {
  private static final System.Logger LOG = System.getLogger("io.cutwatch.kafka");

  private final Probe probe;
  private volatile boolean heard;
  private boolean warned;

  UnstampedCommits(Probe probe) {
    this.probe = probe;
  }

  synchronized void hear() {
    heard = true;
  }

  /** Call this before the process changes a flag or stamps. */
  void recordAnyGap() {
    if (heard && record()) {
      LOG.log(
          System.Logger.Level.WARNING,
          "cutwatch: a transaction''s commit has no stamp, which leaves a gap. See {0} in"
              + " docs/adapters.md",
          KafkaStamps.SEND_COVERS_COMMIT);
    }
  }

  /** Returns whether this is the first gap. */
  private synchronized boolean record() {
    if (heard) {
      probe.acceptLost();
      heard = false;
    }
    boolean first = !warned;
    warned = true;
    return first;
  }
}
