package io.cutwatch.node.checking;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class CacheWeightTest {
  private final CacheWeight weight = new CacheWeight();
  private long records;
  private long nowNanos;

  @Test
  void aRunCountsAsBusyUntilItHasBeenReadForAWhile() {
    read(60, 0);
    read(10, 1_000);
    assertThat(weight.of(4_000)).isEqualTo(4_000);

    read(10, 1_000);
    assertThat(weight.of(4_000)).isEqualTo(1_000);
  }

  @Test
  void itFollowsTheBusiestPeriodAlsoPastARestartOfTheChecker() {
    read(40, 6_000_000);
    records = 0;
    read(40, 1_000);
    assertThat(weight.of(4_000)).isEqualTo(2_000);

    read(40, 60_000_000);
    assertThat(weight.of(4_000)).isEqualTo(4_000);
  }

  private void read(int seconds, long perSecond) {
    for (int second = 0; second < seconds; second++) {
      records += perSecond;
      nowNanos += 1_000_000_000;
      weight.count(records, nowNanos);
    }
  }
}
