package io.cutwatch.server.raft.voting;

import java.time.Duration;

/**
 * How long a live leader has lately taken to answer. On an overloaded machine that is far longer
 * than usual, and taking it for silence would only add elections to the load. Thread-safe.
 */
public final class PingTimes {
  public static final long HALF_LIFE_NANOS = Duration.ofSeconds(5).toNanos();

  /** A later answer tells of a pause, not of load; and by then the election timeout has come. */
  public static final long LONGEST_NANOS = Duration.ofMillis(300).toNanos();

  private double slowestNanos;
  private long slowestAtNanos;

  public synchronized void answered(long tookNanos, long nowNanos) {
    if (tookNanos <= LONGEST_NANOS && tookNanos > slowestNanos(nowNanos)) {
      slowestNanos = (double) tookNanos;
      slowestAtNanos = nowNanos;
    }
  }

  public synchronized long patienceNanos(long nowNanos) {
    return Math.min(LONGEST_NANOS, (long) (2 * slowestNanos(nowNanos)));
  }

  private double slowestNanos(long nowNanos) {
    double halvings = Math.max(0, nowNanos - slowestAtNanos) / (double) HALF_LIFE_NANOS;
    return slowestNanos * Math.pow(0.5, halvings);
  }
}
