package io.cutwatch.checker.match;

import io.cutwatch.checker.causality.Absentees;
import java.util.function.LongSupplier;

/**
 * Says when a scout whose absentees have changed gives way to a new one. That costs a pass over all
 * that holds the watch, which is wasted if the rest of the late history is about to come. So while
 * a host returns, the wait is in proportion to that pass.
 */
final class Renewal {
  /** Also the least wait, since hosts often return together. */
  private static final long REVIEW_NANOS = 200_000_000;

  /** About ten times what a pass takes. */
  private static final long WAIT_NANOS_PER_EVENT = 10_000;

  private boolean hasBeenLevel;
  private boolean waiting;
  private long sinceNanos;
  private long reviewNanos;

  /** Scouts that gave way before they were level might never report anything. */
  void scoutIsLevel() {
    hasBeenLevel = true;
  }

  boolean isDue(Absentees absentees, LongSupplier eventsOfPass, long nowNanos) {
    if (!waiting) {
      waiting = true;
      sinceNanos = nowNanos;
      reviewNanos = nowNanos;
    }
    if (!hasBeenLevel || nowNanos - reviewNanos < REVIEW_NANOS) {
      return false;
    }
    reviewNanos = nowNanos;
    return !absentees.areReturning()
        || (nowNanos - sinceNanos) / WAIT_NANOS_PER_EVENT >= eventsOfPass.getAsLong();
  }
}
