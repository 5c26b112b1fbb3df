package io.cutwatch.server.raft.log;

import java.time.Duration;
import java.util.function.LongSupplier;

/**
 * Notices a node that hears of commits but applies none, as when its disk stalls. It takes no lock
 * that is held during a write. Thread-safe.
 */
public final class Lag {
  public static final Duration PATIENCE = Duration.ofSeconds(5);

  private final LongSupplier applied;
  private final LongSupplier nanoTime;
  private boolean behind;
  private long stuckAt;
  private long sinceNanos;

  Lag(LongSupplier applied, LongSupplier nanoTime) {
    this.applied = applied;
    this.nanoTime = nanoTime;
  }

  /** A lower index than before means nothing: a heartbeat during a slow call names no commit. */
  public synchronized void hearOfCommit(long index) {
    long reached = applied.getAsLong();
    if (!behind || reached != stuckAt) {
      stuckAt = reached;
      sinceNanos = nanoTime.getAsLong();
      behind = index > reached;
    }
  }

  public synchronized boolean isStalled() {
    return behind
        && applied.getAsLong() == stuckAt
        && nanoTime.getAsLong() - sinceNanos >= PATIENCE.toNanos();
  }
}
