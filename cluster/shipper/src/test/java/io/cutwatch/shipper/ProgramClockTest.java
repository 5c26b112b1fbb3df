package io.cutwatch.shipper;

import static org.assertj.core.api.Assertions.assertThat;

import io.cutwatch.probe.spool.SpoolReader.Timing;
import org.junit.jupiter.api.Test;

/** The shipper looks at each whole second, and the history grows by one record in between. */
class ProgramClockTest {
  private static final long SECOND = 1_000_000;

  private final ProgramClock clock = new ProgramClock(true, 0);
  private int timesSet;
  private long looks;

  @Test
  void aTimeThatHasYetToComeShowsAClockThatIsAhead() {
    assertThat(look(0.5)).isZero();
    assertThat(look(2.2)).isEqualTo(200_000);
  }

  @Test
  void twoTimesFromBeforeTheirLastLooksShowAClockThatIsBehindOrStandsStill() {
    assertThat(look(0.5)).isZero();
    assertThat(look(0.5)).isZero();
    assertThat(look(0.5)).isEqualTo(-1_500_000);
  }

  @Test
  void aProcessThatIsPausedBeforeEachRecordIsNotBehind() {
    for (int second = 1; second < 10; second++) {
      looks++;
      var late = new Timing(looks, looks + 1, (second - 3) * SECOND, true);
      assertThat(clock.offBy(looks * SECOND, late, looks * SECOND, timesSet)).isZero();
    }
  }

  @Test
  void timesThatStandStillAfterTheClockWasSetBackAreNotAhead() {
    assertThat(look(0.5)).isZero();
    timesSet++;
    for (int second = 0; second < 5; second++) {
      assertThat(look(60)).isZero();
    }
  }

  private long look(double wallSeconds) {
    looks++;
    var timing = new Timing(looks, looks, (long) (wallSeconds * SECOND), false);
    return clock.offBy(looks * SECOND, timing, looks * SECOND, timesSet);
  }
}
