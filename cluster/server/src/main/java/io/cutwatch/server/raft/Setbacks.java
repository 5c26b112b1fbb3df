package io.cutwatch.server.raft;

import java.time.Duration;

/**
 * Tells a voter whose own files keep it from working from one that suffers with its machine. A full
 * disk or a lack of file handles stops a voter too, but leaves its files as good as before.
 */
final class Setbacks {
  /** A voter must fail for so long before its files are blamed. */
  static final Duration PATIENCE = Duration.ofSeconds(30);

  private static final int LEAST_FAILURES = 3;

  private int failures;
  private long firstNanos;
  private long latestNanos;

  /**
   * {@code excused} if the voter had committed something new, the fault is the code's, or no other
   * file could be written just after this failure either.
   */
  void note(long startedNanos, long failedNanos, boolean excused) {
    if (excused || failedNanos - startedNanos > PATIENCE.toNanos()) {
      failures = 0;
      return;
    }
    firstNanos = failures++ == 0 ? failedNanos : firstNanos;
    latestNanos = failedNanos;
  }

  boolean blameFiles() {
    return failures >= LEAST_FAILURES && latestNanos - firstNanos >= PATIENCE.toNanos();
  }
}
