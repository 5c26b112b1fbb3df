package io.cutwatch.api;

import java.time.Duration;
import java.util.function.Predicate;

/** A long wait as a series of short ones. */
public final class Slices {
  private Slices() {}

  /** Gives {@code attempt} at most a slice at a time, at least once. False if the time ran out. */
  public static boolean await(Duration timeout, Duration slice, Predicate<Duration> attempt) {
    long startNanos = System.nanoTime();
    Duration left = timeout;
    do {
      if (attempt.test(left.compareTo(slice) < 0 ? left : slice)) {
        return true;
      }
      left = timeout.minusNanos(System.nanoTime() - startNanos);
    } while (!left.isNegative());
    return false;
  }
}
