package io.cutwatch.checker.match;

import io.cutwatch.checker.index.RunIndex;

/** Frees the state of an arming that has ended, once it has had nothing to do for a while. */
final class Dormancy {
  /** A longer pause between two steps counts only so much towards an arming's idle time. */
  private static final long MAX_STEP_NANOS = 1_000_000_000L;

  /** Further behind than this, the checker may yet come to history of that time. */
  private static final long SLIGHT_LAG_BYTES = 1 << 20;

  private final RunIndex run;
  private long lingerNanos;
  private long idleNanos;
  private long lastStepNanos;

  Dormancy(RunIndex run) {
    this.run = run;
    lingerNanos = run.thresholds().lingerNanos();
  }

  /** Each waking costs a check from the start, so it lingers twice as long after each. */
  void review(Matchers matchers, long nowNanos) {
    idleNanos += Math.max(0, Math.min(MAX_STEP_NANOS, nowNanos - lastStepNanos));
    lastStepNanos = nowNanos;
    if (run.lagBytes() > SLIGHT_LAG_BYTES) {
      idleNanos = 0;
    }
    if (matchers.restartWoken()) {
      lingerNanos = Math.min(2 * lingerNanos, Long.MAX_VALUE / 2);
      idleNanos = 0;
    }
  }

  /** For matchers that have nothing to do. */
  void freeIfDue(Matchers matchers) {
    if (idleNanos >= lingerNanos) {
      matchers.freeIfDormant();
    }
  }
}
