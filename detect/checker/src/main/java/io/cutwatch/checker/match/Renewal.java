package io.cutwatch.checker.match;

import io.cutwatch.checker.causality.Absentees;
import io.cutwatch.checker.index.RunIndex;
import java.util.function.LongSupplier;

/**
 * Says when a scout whose absentees have changed gives way to a new one. That costs a pass over all
 * that holds the watch, which is wasted if the rest of the late history is about to come. So while
 * a host returns, the wait is in proportion to that pass. Hosts also return one after another, so
 * it never gives way before the pass would have ended, or while history waits to be read.
 */
final class Renewal {
  /** Also the least wait, since hosts often return together. */
  private static final long REVIEW_NANOS = 200_000_000;

  /** About ten times what a pass takes. */
  private static final long WAIT_NANOS_PER_EVENT = 10_000;

  /** About what a pass takes, for each of the run's records. */
  private static final long PASS_NANOS_PER_RECORD = 400;

  private final RunIndex run;
  private final long recordsAtOutset;
  private long passNanos;
  private boolean hasBeenLevel;
  private boolean waiting;
  private long sinceNanos;
  private long reviewNanos;

  Renewal(RunIndex run, long recordsAtOutset) {
    this.run = run;
    this.recordsAtOutset = recordsAtOutset;
  }

  /** Scouts that gave way before they were level might never report anything. */
  void scoutIsLevel() {
    hasBeenLevel = true;
  }

  boolean isDue(Absentees absentees, LongSupplier eventsOfPass, long nowNanos) {
    if (!waiting) {
      waiting = true;
      sinceNanos = nowNanos;
      reviewNanos = nowNanos;
      passNanos = PASS_NANOS_PER_RECORD * (run.recordsRead() - recordsAtOutset);
    }
    if (nowNanos - sinceNanos < passNanos || run.hasBacklog()) {
      return false;
    }
    if (run.watermark().isStalled()) {
      return true;
    }
    if (!hasBeenLevel || nowNanos - reviewNanos < REVIEW_NANOS) {
      return false;
    }
    reviewNanos = nowNanos;
    return !absentees.areReturning()
        || (nowNanos - sinceNanos) / WAIT_NANOS_PER_EVENT >= eventsOfPass.getAsLong();
  }
}
