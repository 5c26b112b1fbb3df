package io.cutwatch.probe.internal;

import java.util.concurrent.locks.LockSupport;

/** Waiting for another thread: spin first, then sleep, so that a descheduled one gets the core. */
public final class Backoff {
  /** Some tens of microseconds. A thread that sleeps on a busy machine loses milliseconds. */
  private static final int SPINS = 1000;

  private static final long FIRST_SLEEP_NANOS = 1_000;
  private static final int MOST_DOUBLINGS = 9;

  private Backoff() {}

  /** Lets a little time pass after this many failed attempts. It keeps a pending interrupt. */
  public static void pause(int failures) {
    if (isSpinning(failures)) {
      Thread.onSpinWait();
      return;
    }
    boolean interrupted = Thread.interrupted(); // Parking would return at once.
    LockSupport.parkNanos(FIRST_SLEEP_NANOS << Math.min(failures - SPINS, MOST_DOUBLINGS));
    if (interrupted) {
      Thread.currentThread().interrupt();
    }
  }

  static void spin(int times) {
    for (int spins = 0; spins < times; spins++) {
      Thread.onSpinWait();
    }
  }

  static boolean isSpinning(int failures) {
    return failures < SPINS;
  }
}
