package io.cutwatch.probe.internal;

import java.lang.invoke.VarHandle;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.locks.LockSupport;

/**
 * A lock for sections of some tens of nanoseconds: one atomic instruction, where a monitor needs
 * two. A waiter spins only briefly and then sleeps, so a descheduled holder gets the core back. Not
 * reentrant. It is its own atomic word, which saves a cache miss.
 */
@SuppressWarnings("serial")
final class BriefLock extends AtomicInteger {
  private static final int SPINS = 100;
  private static final long FIRST_SLEEP_NANOS = 1_000;
  private static final long LONGEST_SLEEP_NANOS = 500_000;

  void lock() {
    if (getAndSet(1) != 0) {
      await();
    }
  }

  void unlock() {
    VarHandle.releaseFence(); // The quick compiler would make a full fence of setRelease.
    setPlain(0);
  }

  private void await() {
    long sleepNanos = FIRST_SLEEP_NANOS;
    boolean interrupted = false;
    for (int spins = 0; get() != 0 || getAndSet(1) != 0; spins++) {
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
