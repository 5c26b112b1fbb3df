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

  /** 2^32 / 1000 is WHOLE + FRACTION / 2^32. */
  private static final long WHOLE = 4_294_967;

  private static final long FRACTION = 1_271_310_320;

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

  /** The quick compiler would divide by calling the JVM. This is less than a microsecond off. */
  private static long monotonicMicros() {
    return micros(System.nanoTime());
  }

  static long micros(long nanos) {
    return (nanos >> 32) * WHOLE + fraction(nanos);
  }

  private static long fraction(long nanos) {
    return ((nanos >> 32) * FRACTION + (nanos & 0xffff_ffffL) * WHOLE) >> 32;
  }
}
