package io.cutwatch.wire;

/**
 * Bounds on how far a host's wall clock is ahead of a timekeeper's monotonic clock. A slow round
 * trip only widens them, so they never show a difference that is not there.
 *
 * @param atMicros when they held, on the timekeeper's clock
 * @param jumpedMicros when they last contradicted the bounds before them, or {@link #NEVER}
 */
public record ClockReading(long atMicros, long lowMicros, long highMicros, long jumpedMicros) {
  public static final long NEVER = Long.MIN_VALUE;

  /** Two quartz clocks part by at most one microsecond in so many. */
  public static final long MICROS_PER_DRIFT = 10_000;

  /** A jump of the timekeeper's own clock shows in every host's readings within this time. */
  public static final long SETTLING_MICROS = 5_000_000;

  /** Of a question that was sent and answered at these wall times of the host. */
  public static ClockReading ofRoundTrip(long sentMicros, long timekeeperMicros, long heardMicros) {
    return new ClockReading(
        timekeeperMicros,
        Math.min(sentMicros, heardMicros) - timekeeperMicros,
        Math.max(sentMicros, heardMicros) - timekeeperMicros,
        NEVER);
  }

  /** What both show, as of the later one. */
  public ClockReading then(ClockReading later) {
    long low = Math.max(lowMicros - driftTo(later), later.lowMicros);
    long high = Math.min(highMicros + driftTo(later), later.highMicros);
    return low <= high
        ? new ClockReading(later.atMicros, low, high, jumpedMicros)
        : new ClockReading(later.atMicros, later.lowMicros, later.highMicros, later.atMicros);
  }

  /** At a time between the two, when a clock was being slewed or had jumped. */
  public ClockReading onTheWayTo(ClockReading later, long betweenMicros) {
    return new ClockReading(
        betweenMicros,
        Math.min(lowMicros, later.lowMicros) - driftTo(later),
        Math.max(highMicros, later.highMicros) + driftTo(later),
        later.jumpedMicros);
  }

  /** Whether the two clocks had just moved against each other by more than they drift. */
  public boolean hasJustMoved() {
    return jumpedMicros == atMicros;
  }

  /** False if a clock may have moved between the two, since it may be the timekeeper's. */
  public boolean isComparableTo(ClockReading other) {
    return Math.min(atMicros, other.atMicros) > Math.max(jumpedMicros, other.jumpedMicros)
        || Math.abs(atMicros - other.atMicros) > SETTLING_MICROS;
  }

  /** The two hosts' clocks differ by at least this. */
  public long leastDifference(ClockReading other) {
    long apart = Math.max(lowMicros - other.highMicros, other.lowMicros - highMicros);
    return Math.max(0, apart - driftTo(other));
  }

  /** And by at most this. */
  public long mostDifference(ClockReading other) {
    return Math.max(highMicros - other.lowMicros, other.highMicros - lowMicros) + driftTo(other);
  }

  private long driftTo(ClockReading other) {
    return Math.abs(atMicros - other.atMicros) / MICROS_PER_DRIFT;
  }
}
