package io.cutwatch.probe.internal;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Random;
import org.junit.jupiter.api.Test;

class WallClockTest {
  @Test
  void anyNanosecondsGiveTheirMicrosecondsAndNeverFewerThanTheOnesBefore() {
    Random random = new Random(1);
    for (int round = 0; round < 100_000; round++) {
      long any = random.nextLong() >> (1 + random.nextInt(40));
      long nanos = round % 2 == 0 ? any : any & ~0xffff_ffffL;

      assertThat(WallClock.micros(nanos) - Math.floorDiv(nanos, 1000)).isBetween(-1L, 1L);
      assertThat(WallClock.micros(nanos)).isGreaterThanOrEqualTo(WallClock.micros(nanos - 1));
    }
  }
}
