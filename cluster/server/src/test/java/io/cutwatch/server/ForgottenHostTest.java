package io.cutwatch.server;

import static org.assertj.core.api.Assertions.assertThat;

import io.cutwatch.ledger.Command;
import io.cutwatch.node.Patience;
import io.cutwatch.server.raft.RaftLedger;
import io.cutwatch.server.raft.admission.RaftLedgerConfig;
import io.cutwatch.wire.Address;
import io.cutwatch.wire.HostId;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(120)
@Tag("slow")
class ForgottenHostTest {
  @Test
  void anIdleShipperThatWasOnlyCutOffRegistersAgain(@TempDir Path root) throws Exception {
    try (var cluster = new TestCluster(root, 1, null)) {
      cluster.startShipper();
      cluster.stop(0);
      forgetWithNoStore(cluster);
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

  /** The ledger runs alone, so the shipper can neither hear of this nor undo it. */
  private static void forgetWithNoStore(TestCluster cluster) {
    Address node = cluster.addresses.get(0);
    Path directory = cluster.directory(0).resolve("ledger");
    try (var ledger =
        RaftLedger.start(new RaftLedgerConfig(node, node, directory, false, List.of(), null))) {
      ledger.submit(new Command.ForgetHost("host", List.of())).join();
      assertThat(ledger.view().hosts()).isEmpty();
    }
  }

  private static void awaitHost(TestCluster cluster) throws InterruptedException {
    Patience.eventually(
        "it is a host", () -> HostId.names(cluster.ledger(0).view().hosts()).contains("host"));
  }
}
