package io.cutwatch.server;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.cutwatch.api.RunStart;
import io.cutwatch.node.Patience;
import java.io.IOException;
import java.net.HttpURLConnection;
import java.net.SocketTimeoutException;
import java.net.URI;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** The ledger commits nothing for some seconds. */
@Timeout(120)
@Tag("slow")
class SlowLedgerTest {
  @Test
  void aWaiterForVerdictsIsRefusedOnlyOnceItsOwnTimeIsUp(@TempDir Path root) throws IOException {
    try (var cluster = new TestCluster(root, 2, null)) {
      cluster.client.startRun("r", RunStart.watching(List.of()));
      Patience.eventually("it serves", () -> cluster.ledger(0).view().findRun("r").isPresent());
      cluster.stop(1);

      assertThat(await(cluster, 0, 60_000)).isEqualTo(503);
      assertThatThrownBy(() -> await(cluster, 20_000, 4_000))
          .isInstanceOf(SocketTimeoutException.class);
    }
  }

  private static int await(TestCluster cluster, int waitMillis, int readMillis) throws IOException {
    String url = "http://" + cluster.addresses.get(0) + "/api/settled?run=r&wait_ms=" + waitMillis;
    var connection = (HttpURLConnection) URI.create(url).toURL().openConnection();
    try {
      connection.setReadTimeout(readMillis);
      return connection.getResponseCode();
    } finally {
      connection.disconnect();
    }
  }
}
