package io.cutwatch.checker.match.changes;

/**
 * Lets a quiet watch take events whose causes are overdue. Each may cost a search that ends in
 * "unknown", so a busy watch does far better to wait.
 */
final class OverdueBudget {
  private static final long NANOS_PER_EVENT = 200_000;
  private static final long WINDOW_NANOS = 500_000_000;

  private long lastNanos;

  /** Positive while events have lately been few. */
  private long balanceNanos;

  void earn(long nowNanos) {
    balanceNanos = Math.min(WINDOW_NANOS, balanceNanos + Math.max(0, nowNanos - lastNanos));
    lastNanos = nowNanos;
  }

  /** Every event counts, ready or not. */
  void spend(int events) {
    balanceNanos = Math.max(-WINDOW_NANOS, balanceNanos - events * NANOS_PER_EVENT);
  }

  int eventsLeft() {
    return (int) Math.max(0, balanceNanos / NANOS_PER_EVENT);
  }
}
