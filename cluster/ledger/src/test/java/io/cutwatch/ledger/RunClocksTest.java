package io.cutwatch.ledger;

import static org.assertj.core.api.Assertions.assertThat;

import io.cutwatch.model.ClockAccount;
import io.cutwatch.model.ClockSettings;
import io.cutwatch.model.Clocks.Breach;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;

class RunClocksTest {
  private static final int HOSTS = 100;

  @Test
  void breachesOfAllHostsDoNotEachLookAtEveryHost() {
    var clocks = new RunClocks(10_000);
    var settings = new ClockSettings(List.of(ClockSettings.Sighting.of(1_000_000, 0)));
    var lasting = new Breach(0, Long.MAX_VALUE, "differs");
    for (long id = 1; id <= HOSTS; id++) {
      var account =
          new ClockAccount(id, List.of(id), settings, 0, true, null, null, List.of(), false);
      clocks.take(
          new Command.ReportClock("r", "host-" + id, List.of(1L), lasting, id, null, account),
          new RunHosts());
    }

    var looks = new AtomicInteger();
    assertThat(clocks.hasBreachOfOneGone(host -> looks.incrementAndGet() > 0)).isFalse();
    assertThat(looks).hasValueBetween(HOSTS, 2 * HOSTS);
  }
}
