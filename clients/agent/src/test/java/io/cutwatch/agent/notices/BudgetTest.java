package io.cutwatch.agent.notices;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class BudgetTest {
  private static final long SECOND = 1_000_000_000;

  @Test
  void itAllowsItsRateAndSavesForFiveSeconds() {
    var budget = new Budget(100, 0);
    assertThat(LongStream.range(0, 9999).filter(i -> budget.spend(60 * SECOND))).hasSize(500);
    assertThat(LongStream.range(0, 9999).filter(i -> budget.spend(61 * SECOND))).hasSize(90);
  }

  @Test
  void itAllowsNoneWhileTheDemandStaysAboveItsRate() {
    var budget = new Budget(100, 0);
    assertThat(LongStream.range(0, 20_000).filter(i -> budget.spend(i * SECOND / 1000)))
        .hasSizeBetween(500, 600)
        .allMatch(millis -> millis < 1000);
    assertThat(LongStream.range(0, 999).filter(i -> budget.spend(21 * SECOND + i * SECOND / 99)))
        .hasSize(999);
  }
}
