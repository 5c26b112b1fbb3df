package io.cutwatch.server;

import static org.assertj.core.api.Assertions.assertThat;

import io.cutwatch.ledger.Command;
import io.cutwatch.node.Patience;
import io.cutwatch.wire.HostId;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(120)
class ForgottenHostTest {
  @Test
  void anIdleShipperThatWasOnlyCutOffRegistersAgain(@TempDir Path root) throws Exception {
    try (var cluster = new TestCluster(root, 1, null)) {
      cluster.startShipper();
      HostId forgotten = cluster.ledger(0).view().hosts().get(0);
      cluster.ledger(0).submit(new Command.ForgetHost("host", List.of())).join();
      assertThat(cluster.ledger(0).view().hosts()).doesNotContain(forgotten);
      cluster.stop(0);
      cluster.start(0, NodeConfig.Start.RESTART);
      cluster.client.runs(); // It has replayed its log.
      awaitHost(cluster);
    }
  }

  @Test
  void aShipperThatIsForgottenWhileConnectedRegistersAgain(@TempDir Path root) throws Exception {
    try (var cluster = new TestCluster(root, 1, null)) {
      cluster.startShipper();
      cluster.ledger(0).submit(new Command.ForgetHost("host", List.of())).join();
      awaitHost(cluster);
    }
  }

  private static void awaitHost(TestCluster cluster) throws InterruptedException {
    Patience.eventually(
        "it is a host", () -> HostId.names(cluster.ledger(0).view().hosts()).contains("host"));
  }
}
