package io.cutwatch.server;

import static org.assertj.core.api.Assertions.assertThat;

import io.cutwatch.ledger.Command;
import io.cutwatch.node.Patience;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(120)
class ForgottenHostTest {
  @Test
  void anIdleShipperThatWasOnlyCutOffRegistersAgain(@TempDir Path root) throws Exception {
    try (var cluster = new TestCluster(root, 1, null)) {
      cluster.startShipper();
      cluster.ledger(0).submit(new Command.ForgetHost("host")).join();
      assertThat(cluster.ledger(0).view().hosts()).isEmpty();
      cluster.stop(0);
      cluster.start(0, NodeConfig.Start.RESTART);
      cluster.client.runs(); // It has replayed its log.
      Patience.eventually("it is a host", () -> cluster.ledger(0).view().hosts().contains("host"));
    }
  }
}
