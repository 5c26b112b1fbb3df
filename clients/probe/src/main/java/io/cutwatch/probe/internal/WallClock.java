package io.cutwatch.probe.internal;

import java.time.Instant;
import java.util.function.LongSupplier;

/**
 * Microseconds since 1970 without allocating: the monotonic clock plus an offset, which is taken
 * again when the wall clock is found to have jumped. Not thread-safe.
 */
public final class WallClock implements LongSupplier {
  private static final long COMPARE_EVERY_NANOS = 10_000_000;
  private static final long TOLERANCE_MILLIS = 1;

  private long offsetMicros = offsetMicros();
  private long comparedNanos = System.nanoTime();

  @Override
  public long getAsLong() {
    long nanos = System.nanoTime();
    if (nanos - comparedNanos > COMPARE_EVERY_NANOS) {
      followWallClock(nanos);
    }
    return nanos / 1000 + offsetMicros;
  }

  private void followWallClock(long nanos) {
    comparedNanos = nanos;
    long millis = (nanos / 1000 + offsetMicros) / 1000;
    if (Math.abs(System.currentTimeMillis() - millis) > TOLERANCE_MILLIS) {
      offsetMicros = offsetMicros();
    }
  }

  private static long offsetMicros() {
    Instant now = Instant.now();
    return now.getEpochSecond() * 1_000_000 + now.getNano() / 1000 - System.nanoTime() / 1000;
  }
}
