package io.cutwatch.audit;

import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.concurrent.Callable;

/** The wall clock that all of the audit's processes share, and waiting on it. */
final class Time {
  private static final long PATIENCE_SECONDS = 300;

  private Time() {}

  static long micros() {
    return ChronoUnit.MICROS.between(Instant.EPOCH, Instant.now());
  }

  static void pass(double seconds) throws InterruptedException {
    Thread.sleep((long) (seconds * 1000));
  }

  /** The limit only turns a hang into a failure. */
  static void await(String what, Callable<Boolean> condition) throws Exception {
    await(what, 0, condition);
  }

  /** For what may take so many seconds with no hang. */
  static void await(String what, long dueSeconds, Callable<Boolean> condition) throws Exception {
    long seconds = dueSeconds + PATIENCE_SECONDS;
    long deadline = System.nanoTime() + seconds * 1_000_000_000;
    while (!condition.call()) {
      if (System.nanoTime() > deadline) {
        throw new AssertionError("waited " + seconds + " s in vain until " + what);
      }
      pass(0.1);
    }
  }
}
