package io.cutwatch.probe.internal;

import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.locks.LockSupport;

/**
 * A lock for sections of some tens of nanoseconds: one atomic instruction, where a monitor needs
 * two. A waiter spins only briefly and then sleeps, so a descheduled holder gets the core back. Not
 * reentrant.
 */
final class BriefLock {
  private static final int SPINS = 100;
  private static final long FIRST_SLEEP_NANOS = 1_000;
  private static final long LONGEST_SLEEP_NANOS = 500_000;

  private final AtomicInteger held = new AtomicInteger();

  void lock() {
    if (!held.compareAndSet(0, 1)) {
      await();
    }
  }

  void unlock() {
    held.lazySet(0); // Release.
  }

  private void await() {
    long sleepNanos = FIRST_SLEEP_NANOS;
    boolean interrupted = false;
    for (int spins = 0; held.get() != 0 || !held.compareAndSet(0, 1); spins++) {
      if (spins < SPINS) {
        Thread.onSpinWait();
      } else {
        interrupted |= Thread.interrupted(); // Parking would return at once.
        LockSupport.parkNanos(sleepNanos);
        sleepNanos = Math.min(2 * sleepNanos, LONGEST_SLEEP_NANOS);
      }
    }
    if (interrupted) {
      Thread.currentThread().interrupt();
    }
  }
}
