package io.cutwatch.load.shapes;

/** One second in ten has five times the mean rate, on all processes at once. */
record Bursts(int firstSecond) {
  static final int FACTOR = 5;
  static final int PERIOD_SECONDS = 10;

  private static final long SECOND_MICROS = 1_000_000;
  private static final long PERIOD_MICROS = PERIOD_SECONDS * SECOND_MICROS;
  private static final double QUIET_FACTOR = (PERIOD_SECONDS - FACTOR) / (PERIOD_SECONDS - 1.0);

  /** How long the mean rate would take for all that is due by now. */
  long steadyMicros(long nowMicros) {
    long inPeriod = nowMicros % PERIOD_MICROS;
    long inBurst = Math.max(0, Math.min(SECOND_MICROS, inPeriod - firstSecond * SECOND_MICROS));
    return nowMicros - inPeriod + FACTOR * inBurst + (long) (QUIET_FACTOR * (inPeriod - inBurst));
  }
}
