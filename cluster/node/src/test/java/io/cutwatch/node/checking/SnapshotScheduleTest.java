package io.cutwatch.node.checking;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class SnapshotScheduleTest {
  private static final long SECOND = 1_000_000_000;
  private static final long STEP = SECOND / 10;

  private final SnapshotSchedule schedule = new SnapshotSchedule(false, 0);

  @ParameterizedTest
  @CsvSource({"1, 300", "30, 100", "100, 30"})
  void theMoreASnapshotChangesTheFewerAKeeperGets(long megabytes, int inTenMinutes) {
    int taken = 0;

    for (long now = STEP; now <= 600 * SECOND; now += STEP) {
      schedule.worked(STEP / 2);
      if (schedule.isDueForKeeper(megabytes * 1_000_000, now)) {
        schedule.begun(now);
        taken++;
      }
    }

    assertThat(taken).isEqualTo(inTenMinutes);
  }

  @ParameterizedTest
  @CsvSource({"8, 2", "160, 40", "1000, 60"})
  void aKeeperIsSentFourMegabytesASecondButWaitsAMinuteAtMost(long megabytes, long seconds) {
    schedule.begun(0);

    assertThat(schedule.isTooSoonForKeeper(megabytes * 1_000_000, seconds * SECOND - 1)).isTrue();
    assertThat(schedule.isTooSoonForKeeper(megabytes * 1_000_000, seconds * SECOND)).isFalse();
  }

  @Test
  void aBacklogPutsASnapshotOffByOnePeriodAtMost() {
    schedule.begun(0);

    assertThat(schedule.isDue(false, 29 * SECOND)).isFalse();
    assertThat(schedule.isDue(false, 30 * SECOND)).isTrue();
    assertThat(schedule.isDue(true, 59 * SECOND)).isFalse();
    assertThat(schedule.isDue(true, 60 * SECOND)).isTrue();
  }

  @Test
  void aCheckerThatTakesOverSavesAtOnceThoughItIsBehind() {
    assertThat(new SnapshotSchedule(true, SECOND).isDue(true, SECOND)).isTrue();
  }
}
