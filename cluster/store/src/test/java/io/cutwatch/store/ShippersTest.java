package io.cutwatch.store;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ShippersTest {
  @ParameterizedTest
  @CsvSource({"1, 600, 10", "17, 600, 20", "3, 1254, 20", "200, 1254, 40", "3, 5015, 80"})
  void theTickFollowsTheHostsOrTheSpoolsWhicheverAsksForMore(int hosts, long spools, int millis) {
    assertThat(Shippers.tickMillis(hosts, spools)).isEqualTo(millis);
  }
}
