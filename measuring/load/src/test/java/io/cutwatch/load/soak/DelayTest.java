package io.cutwatch.load.soak;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import org.junit.jupiter.api.Test;

class DelayTest {
  @Test
  void aStallThatEveryLowerPercentileHidesIsTheMaximum() {
    List<Delay> delays = new ArrayList<>(Collections.nCopies(50_000, new Delay(0, 20_000)));
    delays.add(25_000, new Delay(1_000_000, 5_400_000));
    assertThat(Delay.percentileMillis(delays, 99.9)).isEqualTo(20.0);
    assertThat(Delay.percentileMillis(delays, 100)).isEqualTo(4_400.0);
  }
}
