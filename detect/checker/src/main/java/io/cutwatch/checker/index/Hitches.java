package io.cutwatch.checker.index;

/**
 * Remembers for how long hosts have lately held the rounds up, and then caught up by themselves.
 * Where that is common, as on crowded virtual machines, it is cheaper to wait than to send scouts.
 * See journal/hitches.md.
 */
final class Hitches {
  /** A shorter pause may lie between two idle steps. */
  private static final long SHORTEST_NANOS = 250_000_000;

  private static final long LONGEST_NANOS = 800_000_000;

  /** The longest is forgotten in about a minute. */
  private static final int FADING = 64;

  private long longestNanos;
  private long promptNanos;
  private long updatedNanos;
  private boolean hasBeenPrompt;

  /** {@code isPrompt}: a round has just ended, and took no longer than rounds should. */
  void update(boolean isPrompt, long nowNanos) {
    longestNanos = Math.max(0, longestNanos - Math.abs(nowNanos - updatedNanos) / FADING);
    updatedNanos = nowNanos;
    if (isPrompt) {
      long hitchNanos = nowNanos - promptNanos;
      if (hasBeenPrompt && hitchNanos >= SHORTEST_NANOS && hitchNanos <= LONGEST_NANOS) {
        longestNanos = Math.max(longestNanos, hitchNanos);
      }
      promptNanos = nowNanos;
      hasBeenPrompt = true;
    }
  }

  long longestNanos() {
    return longestNanos;
  }
}
