package io.cutwatch.checker.match;

/**
 * While some part of a watch has no interval, no match is possible. This has the other parts move
 * up now and then all the same, so that no backlog builds up behind a part that rarely holds. They
 * drop only heads that ended a while ago, when that is cheap to show.
 */
final class KeepUp {
  private static final long WHILE_NANOS = 400_000_000;

  /** It takes a search that reaches every part. Watches differ in it, so as not to go together. */
  private static final long LEAST_REST_NANOS = 600_000_000;

  private final long restNanos;
  private long sinceNanos;
  private boolean marked;
  private long mark;
  private long through;
  private boolean due;

  KeepUp(long hash) {
    restNanos = LEAST_REST_NANOS + Math.floorMod(hash, LEAST_REST_NANOS);
  }

  void tick(long nowNanos, long latestStart) {
    if (marked && nowNanos - sinceNanos >= WHILE_NANOS) {
      marked = false;
      sinceNanos = nowNanos;
      through = mark;
      due = true;
    }
    if (!marked && nowNanos - sinceNanos >= restNanos) {
      marked = true;
      sinceNanos = nowNanos;
      mark = latestStart;
    }
  }

  boolean isDue() {
    return due;
  }

  /** The Lamport time by which a head must have ended. */
  long through() {
    return through;
  }

  void done() {
    due = false;
  }
}
