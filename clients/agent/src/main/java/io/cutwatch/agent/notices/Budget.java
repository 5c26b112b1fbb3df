package io.cutwatch.agent.notices;

import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;

/**
 * Limits the rate of work that can be left out, and that is of use only if nearly all is done. What
 * is not spent is saved for a burst. While the demand stays above the rate, none is allowed.
 */
final class Budget {
  private static final long SAVED_NANOS = TimeUnit.SECONDS.toNanos(5);
  private static final long OWED_NANOS = TimeUnit.MILLISECONDS.toNanos(100);

  private final long nanosForEach;
  private final AtomicLong spentUntil;

  Budget(int perSecond, long nowNanos) {
    nanosForEach = TimeUnit.SECONDS.toNanos(1) / perSecond;
    spentUntil = new AtomicLong(nowNanos - SAVED_NANOS);
  }

  boolean spend(long nowNanos) {
    for (long until = spentUntil.get(); until - nowNanos < OWED_NANOS; until = spentUntil.get()) {
      long from = nowNanos - Math.min(nowNanos - until, SAVED_NANOS);
      if (spentUntil.compareAndSet(until, from + nanosForEach)) {
        return nowNanos - until > 0;
      }
    }
    return false;
  }
}
