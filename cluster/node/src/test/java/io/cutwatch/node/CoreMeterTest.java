package io.cutwatch.node;

import static org.assertj.core.api.Assertions.assertThat;

import io.cutwatch.node.peers.NodeHealth.Cores;
import java.util.List;
import org.junit.jupiter.api.Test;

class CoreMeterTest {
  private static final long SECOND = 1_000_000_000;

  private final CoreMeter meter = new CoreMeter();

  @Test
  void onlyTheCoresThatTheProcessMayUseCountAndStolenTimeIsNotIdle() {
    List<String> stat =
        List.of(
            "cpu  9 9 9 9999 9 9 9 9 0 0",
            "cpu0 1 1 1 100 100 1 1 5000 0 0",
            "cpu1 1 1 1 7000 0 1 1 0 0 0",
            "cpu2 1 1 1 300 0 1 1 0 0 0",
            "cpu3 1 1 1 400 0 1 1 0 0 0",
            "intr 1");

    assertThat(CoreMeter.idleNanos(stat, List.of("Name:\tjava", "Cpus_allowed_list:\t0,2-3")))
        .isEqualTo(9 * SECOND);
  }

  @Test
  void aQuotaLimitsTheIdleCores() {
    meter.take(0, 0, 0, 4);
    meter.take(2 * SECOND, 3 * SECOND, 40 * SECOND, 4);

    assertThat(meter.latest()).isEqualTo(new Cores(1.5, 2.5));
  }

  @Test
  void itReadsThisMachinesCounters() {
    meter.readIfDue(0);
    assertThat(meter.latest()).isSameAs(Cores.UNKNOWN);

    meter.readIfDue(2 * SECOND);
    assertThat(meter.latest()).isNotSameAs(Cores.UNKNOWN);
  }
}
