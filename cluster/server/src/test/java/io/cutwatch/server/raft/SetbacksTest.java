package io.cutwatch.server.raft;

import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class SetbacksTest {
  private final Setbacks setbacks = new Setbacks();

  @Test
  void filesAreBlamedOnlyAfterALongRowOfFailuresOnADiskThatWorks() {
    failEachSecond(0, 100, false);
    assertThat(setbacks.blameFiles()).isFalse();
    failEachSecond(100, 120, true);
    failEachSecond(120, 121, false);
    failEachSecond(121, 150, true);
    assertThat(setbacks.blameFiles()).isFalse();
    failEachSecond(150, 152, true);
    assertThat(setbacks.blameFiles()).isTrue();
  }

  @Test
  void aLongSpellOfWorkClearsThem() {
    failEachSecond(0, 40, true);
    setbacks.note(SECONDS.toNanos(40), SECONDS.toNanos(80), false);
    assertThat(setbacks.blameFiles()).isFalse();
  }

  private void failEachSecond(long from, long to, boolean diskWorks) {
    for (long second = from; second < to; second++) {
      setbacks.note(SECONDS.toNanos(second), SECONDS.toNanos(second), !diskWorks);
    }
  }
}
