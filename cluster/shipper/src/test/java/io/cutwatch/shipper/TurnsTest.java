package io.cutwatch.shipper;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class TurnsTest {
  @Test
  void aPeriodComesRoundAtItsMultiples() {
    assertThat(LongStream.rangeClosed(1, 21).filter(tick -> isDue(tick - 1, tick, Turns.LAZY)))
        .containsExactly(7L, 14L, 21L);
  }

  @Test
  void aTurnWhoseTickWasMissedComesAtTheNext() {
    assertThat(isDue(6, 9, Turns.LAZY)).isTrue();
    assertThat(isDue(7, 9, Turns.LAZY)).isFalse();
  }

  @Test
  void aPromptCopyGoesEvenAtATickThatComesEarly() {
    assertThat(isDue(5, 5, Turns.periodAtSpread(1))).isTrue();
  }

  @Test
  void theWidestSpreadStillGetsItsTurns() {
    int period = Turns.periodAtSpread(1_024);
    assertThat(LongStream.rangeClosed(1, 28).filter(tick -> isDue(tick - 1, tick, period)))
        .containsExactly(14L, 28L);
  }

  private static boolean isDue(long lastTick, long tick, int period) {
    return Turns.between(lastTick, tick).include(period);
  }
}
