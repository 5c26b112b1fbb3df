package io.cutwatch.server;

import static io.cutwatch.node.Patience.eventually;
import static org.assertj.core.api.Assertions.assertThat;

import io.cutwatch.ledger.Member;
import io.cutwatch.os.Directories;
import java.io.IOException;
import java.nio.file.Path;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** A founder has no store, as if it had stopped before it got in, and the cluster has no run. */
@Timeout(180)
@Tag("slow")
class LateFounderTest {
  @TempDir Path root;

  @Test
  void itDoesNotBringBackOneThatHasLeft() throws IOException {
    try (TestCluster cluster = new TestCluster(root, 4, null)) {
      IntStream.range(0, 4).forEach(node -> awaitEntry(cluster, node));
      cluster.stop(3);
      cluster.client.removeMember(cluster.addresses.get(3));
      cluster.stop(2);
      Directories.deleteTree(cluster.directory(2).resolve("store"));

      cluster.start(2, NodeConfig.Start.INITIALISE);
      awaitEntry(cluster, 2);

      assertThat(cluster.ledger(2).view().members())
          .extracting(Member::name)
          .hasSize(3)
          .doesNotContain(cluster.addresses.get(3).toString());
    }
  }

  @Test
  void norDoesOneThatWasTakenOutItself() throws IOException {
    try (TestCluster cluster = new TestCluster(root, 5, null)) {
      IntStream.range(0, 5).forEach(node -> awaitEntry(cluster, node));
      for (int node : new int[] {4, 3}) {
        cluster.stop(node);
        cluster.client.removeMember(cluster.addresses.get(node));
      }
      Directories.deleteTree(cluster.directory(3));

      cluster.start(3, NodeConfig.Start.INITIALISE);
      awaitEntry(cluster, 3);
      assertThat(cluster.ledger(3).view().members())
          .extracting(Member::name)
          .hasSize(4)
          .doesNotContain(cluster.addresses.get(4).toString());
    }
  }

  private static void awaitEntry(TestCluster cluster, int node) {
    var owner = new StoreOwner(cluster.directory(node).resolve("store"));
    eventually("it has got in", () -> !owner.isUnclaimed());
  }
}
