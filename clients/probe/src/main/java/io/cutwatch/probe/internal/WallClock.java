package io.cutwatch.probe.internal;

import java.time.Instant;
import java.util.function.LongSupplier;

/**
 * Microseconds since 1970 without allocating: the monotonic clock plus an offset, which is taken
 * again when the wall clock is found to have jumped. Thread-safe.
 */
public final class WallClock implements LongSupplier {
  /** All probes of a JVM read this one, so that their times compare exactly. */
  public static final WallClock SYSTEM = new WallClock();

  private static final int READINGS = 8;
  private static final long COMPARE_EVERY_MICROS = 10_000;
  private static final long TOLERANCE_MICROS = 1_500;

  /** 2^32 / 1000 is WHOLE + FRACTION / 2^32. */
  private static final long WHOLE = 4_294_967;

  private static final long FRACTION = 1_271_310_320;

  private volatile long offsetMicros = bootMicros();
  private long comparedMicros = monotonicMicros();

  private WallClock() {}

  @Override
  public long getAsLong() {
    long micros = monotonicMicros();
    if (micros - comparedMicros > COMPARE_EVERY_MICROS) {
      comparedMicros = micros; // A race costs only a second comparison.
      long midMillisecond = System.currentTimeMillis() * 1000 + 500;
      if (Math.abs(midMillisecond - (micros + offsetMicros)) > TOLERANCE_MICROS) {
        offsetMicros = bootMicros();
      }
    }
    return micros + offsetMicros;
  }

  /**
   * The wall clock less the monotonic one. A thread may be descheduled between the two, so the
   * quickest of a few readings counts.
   */
  public static long bootMicros() {
    long quickestNanos = Long.MAX_VALUE;
    long micros = 0;
    for (int reading = 0; reading < READINGS; reading++) {
      long before = System.nanoTime();
      Instant now = Instant.now();
      long tookNanos = System.nanoTime() - before;
      if (tookNanos < quickestNanos) {
        quickestNanos = tookNanos;
        micros = now.getEpochSecond() * 1_000_000 + now.getNano() / 1000;
        micros -= micros(before + tookNanos / 2);
      }
    }
    return micros;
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
