package io.cutwatch.agent.notices;

import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;

/** Limits the rate of some work that can be left out. What is not spent is saved for a burst. */
final class Budget {
  private static final long SAVED_NANOS = TimeUnit.SECONDS.toNanos(5);

  private final long nanosForEach;
  private final AtomicLong spentUntil;

  Budget(int perSecond, long nowNanos) {
    nanosForEach = TimeUnit.SECONDS.toNanos(1) / perSecond;
    spentUntil = new AtomicLong(nowNanos - SAVED_NANOS);
  }

  boolean spend(long nowNanos) {
    for (long until = spentUntil.get(); nowNanos - until > 0; until = spentUntil.get()) {
      long from = nowNanos - Math.min(nowNanos - until, SAVED_NANOS);
      if (spentUntil.compareAndSet(until, from + nanosForEach)) {
        return true;
      }
    }
    return false;
  }
}
