package io.cutwatch.shipper;

import static org.assertj.core.api.Assertions.assertThat;

import io.cutwatch.model.ClockOffset;
import io.cutwatch.wire.Clock;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class TimetableTest implements Clock {
  private final Timetable timetable = new Timetable(this);
  private long nowMillis;

  @Test
  void pagesLeaveSoAsToReachTheTimekeeperAtItsRoundTimes() {
    timetable.follow(new ClockOffset("node", 1_004_000, 1_000));
    timetable.takeTick();

    for (int tick = 0; tick < 3; tick++) {
      nowMillis += timetable.millisUntilNextCall(false);
      assertThat(timetable.takeTick()).isTrue();
      assertThat(wallMicros() % 50_000).isEqualTo(3_000);
    }
  }

  @Test
  void upkeepGrowsRareWhileAllIsCalmAndComesBackAtAStir() {
    assertThat(upkeepsWithin(500)).containsExactly(0L, 100L, 200L, 300L, 450L);
    upkeepsWithin(20_000);
    assertThat(upkeepsWithin(60_000)).hasSize(12);

    timetable.stir(nowMillis);

    assertThat(upkeepsWithin(400)).hasSizeGreaterThanOrEqualTo(3);
  }

  @Test
  void everyCallIsARoundForASecondAfterAStirOrWhileUnsettledAndThenEveryFifth() {
    assertThat(roundsWithin(1_000, true)).isEqualTo(20);
    assertThat(roundsWithin(2_000, true)).isEqualTo(8);
    assertThat(roundsWithin(1_000, false)).isEqualTo(20);
    roundsWithin(100, true);

    timetable.stir(nowMillis);

    assertThat(roundsWithin(1_000, true)).isEqualTo(20);
  }

  private int roundsWithin(long millis, boolean settled) {
    int rounds = 0;
    for (long end = nowMillis + millis; nowMillis < end; nowMillis += 50) {
      if (timetable.isRoundDue(nowMillis)) {
        timetable.roundEnded(nowMillis, settled);
        rounds++;
      }
    }
    return rounds;
  }

  private List<Long> upkeepsWithin(long millis) {
    List<Long> times = new ArrayList<>();
    for (long end = nowMillis + millis; nowMillis < end; nowMillis += 50) {
      if (timetable.takeUpkeep(nowMillis)) {
        times.add(nowMillis);
      }
    }
    return times;
  }

  @Override
  public long millis() {
    return nowMillis;
  }

  @Override
  public long wallMicros() {
    return 8_000_000 + 1_000 * nowMillis;
  }
}
