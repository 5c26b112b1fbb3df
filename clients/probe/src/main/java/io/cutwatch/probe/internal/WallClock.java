package io.cutwatch.probe.internal;

import java.time.Instant;
import java.util.function.LongSupplier;

/**
 * Microseconds since 1970 without allocating: the monotonic clock plus an offset, which is taken
 * again when the wall clock is found to have jumped. Thread-safe.
 */
public final class WallClock implements LongSupplier {
  private static final long COMPARE_EVERY_MICROS = 10_000;
  private static final long TOLERANCE_MICROS = 1_500;

  private volatile long offsetMicros = offsetMicros();
  private long comparedMicros = monotonicMicros();

  @Override
  public long getAsLong() {
    long micros = monotonicMicros();
    if (micros - comparedMicros > COMPARE_EVERY_MICROS) {
      comparedMicros = micros; // A race costs only a second comparison.
      long midMillisecond = System.currentTimeMillis() * 1000 + 500;
      if (Math.abs(midMillisecond - (micros + offsetMicros)) > TOLERANCE_MICROS) {
        offsetMicros = offsetMicros();
      }
    }
    return micros + offsetMicros;
  }

  private static long offsetMicros() {
    Instant now = Instant.now();
    return now.getEpochSecond() * 1_000_000 + now.getNano() / 1000 - monotonicMicros();
  }

  /** The quick compiler would divide by calling the JVM. A double is precise enough for decades. */
  private static long monotonicMicros() {
    return (long) (System.nanoTime() * 0.001);
  }
}
