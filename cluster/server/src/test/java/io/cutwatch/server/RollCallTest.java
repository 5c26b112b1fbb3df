package io.cutwatch.server;

import static io.cutwatch.api.Verdict.DETECTED;
import static io.cutwatch.api.Verdict.NEVER_HELD;
import static io.cutwatch.node.Patience.eventually;
import static org.assertj.core.api.Assertions.assertThat;

import io.cutwatch.api.RunStart;
import io.cutwatch.model.WatchSpec;
import io.cutwatch.probe.Probe;
import io.cutwatch.shipper.Shipper;
import java.util.List;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The primary exits while the shipper of a spare host, which has shipped nothing, is away. */
@Tag("slow")
class RollCallTest extends HostFixture {
  private static final WatchSpec OUTAGE =
      new WatchSpec("outage", "NOT leader@a AND testing@driver FOR 1s", null);

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void anOutageWaitsForTheSpareHost(boolean leadsThere) throws Exception {
    ship("main", "main");
    Shipper spare = ship("spare", "spare");
    cluster.client.startRun(RUN, new RunStart(List.of("a", "driver"), List.of(), List.of(OUTAGE)));
    spare.close();
    try (Probe driver = open(RUN, "main", "driver")) {
      Probe first = open(RUN, "main", "a");
      first.flag("leader").set(true);
      driver.accept(first.stamp());
      driver.flag("testing").set(true);
      first.close();
      try (Probe second = leadsThere ? open(RUN, "spare", "a") : null) {
        if (second != null) {
          second.flag("leader").set(true);
        }
        eventually(
            "only the spare host is silent",
            () -> cluster.run(RUN).rollCall().silentHosts().equals(List.of("spare")));
        assertThat(cluster.run(RUN).detections()).isZero();

        ship("spare", "spare");

        eventually("it has answered", () -> cluster.run(RUN).rollCall().silentHosts().isEmpty());
        eventually(
            "a true outage is reported", () -> leadsThere || cluster.run(RUN).detections() > 0);
        driver.flag("testing").set(false);
      }
    }
    finish(RUN);
    assertThat(finalWatch(RUN).verdict()).isEqualTo(leadsThere ? NEVER_HELD : DETECTED);
  }
}
