package io.cutwatch.wire;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

class ClockReadingTest {
  private final SplittableRandom random = new SplittableRandom(1);

  @Test
  void theTrueDifferenceIsWithinTheBoundsHoweverSlowAndLopsidedTheTrips() {
    for (int trial = 0; trial < 10_000; trial++) {
      long difference = random.nextLong(-20_000, 20_000);
      double drift = random.nextDouble(-90e-6, 90e-6);
      ClockReading one = read(0, drift);
      ClockReading other = read(difference, drift);

      assertThat(Math.abs(difference))
          .isBetween(one.leastDifference(other), one.mostDifference(other));
      assertThat(one.jumpedMicros()).isEqualTo(ClockReading.NEVER);
    }
  }

  @Test
  void aSlowTripLosesNothingOfAQuickOne() {
    ClockReading quick = ClockReading.ofRoundTrip(0, 100, 200);
    ClockReading both = quick.then(ClockReading.ofRoundTrip(1_000, 1_000_100, 2_000_000));

    assertThat(both.highMicros() - both.lowMicros()).isEqualTo(400);
  }

  /** The timekeeper's clock drifts against those of the hosts. */
  private ClockReading read(long aheadMicros, double drift) {
    ClockReading reading = null;
    long now = random.nextLong(60_000_000);
    for (int trip = random.nextInt(1, 6); trip > 0; trip--) {
      long arrives = now + delay();
      long returns = arrives + delay();
      long shown = Math.round(arrives * (1 + drift));
      var next = ClockReading.ofRoundTrip(now + aheadMicros, shown, returns + aheadMicros);
      reading = reading == null ? next : reading.then(next);
      now = returns + random.nextLong(1_000_000);
    }
    return reading;
  }

  private long delay() {
    return 2L << random.nextInt(22);
  }
}
