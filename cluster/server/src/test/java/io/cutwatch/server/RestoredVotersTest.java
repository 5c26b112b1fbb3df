package io.cutwatch.server;

import static io.cutwatch.node.Patience.PATIENCE;
import static io.cutwatch.node.Patience.eventually;
import static org.assertj.core.api.Assertions.assertThat;

import io.cutwatch.api.ClusterClient;
import io.cutwatch.api.LedgerClient;
import io.cutwatch.api.RunStart;
import io.cutwatch.ledger.Command;
import io.cutwatch.os.Directories;
import io.cutwatch.server.NodeConfig.Start;
import io.cutwatch.wire.Address;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** The voters of four nodes are restored, while the fourth runs on. */
@Timeout(240)
@Tag("slow")
class RestoredVotersTest {
  @TempDir Path root;

  @Test
  void aNodeThatServedWhatTheClusterHasLostStopsAndCanBeStartedAgain() throws Exception {
    try (var cluster = new TestCluster(root, 4, null)) {
      eventually("three vote", () -> voters(cluster).size() == 3);
      List<Integer> voters = voters(cluster);
      int observer =
          IntStream.range(0, 4).filter(node -> !voters.contains(node)).findAny().orElseThrow();
      cluster.client.startRun("kept", RunStart.watching(List.of()));
      IntStream.range(0, 4).forEach(cluster::stop);
      for (int node : voters) {
        copy(cluster.directory(node), root.resolve("backup-" + node));
        cluster.start(node, Start.RESTART);
      }
      Node running = cluster.start(observer, Start.RESTART);
      cluster.client.startRun("lost", RunStart.watching(List.of()));
      try (var direct =
          new ClusterClient(List.of(cluster.addresses.get(observer)), null, PATIENCE)) {
        assertThat(direct.runs()).hasSize(2);
      }

      voters.forEach(cluster::stop);
      for (int node : voters) {
        Directories.deleteTree(cluster.directory(node));
        copy(root.resolve("backup-" + node), cluster.directory(node));
        cluster.start(node, Start.RESTART);
      }
      for (int node : voters) {
        var ledger = new LedgerClient(cluster.addresses.get(node), null, PATIENCE);
        Optional.ofNullable(ledger.outlook().log()).ifPresent(ledger::force);
      }

      assertThat(CompletableFuture.runAsync(() -> awaitEnd(running)))
          .failsWithin(PATIENCE)
          .withThrowableThat()
          .withMessageContaining("the cluster's ledger has gone back");
      cluster.stop(observer);
      cluster.start(observer, Start.RESTART);
      assertThat(cluster.ledger(observer).barrier()).succeedsWithin(PATIENCE);
      assertThat(cluster.ledger(observer).view().runs()).extracting("name").containsExactly("kept");
    }
  }

  @Test
  void statusNamesAStrangerWithLostCommitsUntilItLeaves() {
    try (var cluster = new TestCluster(root, 1, null)) {
      cluster.client.startRun("kept", RunStart.watching(List.of()));
      var stranger = Address.parse("127.0.0.1:1");
      cluster.ledger(0).submit(new Command.NoteStray(stranger.toString())).join();
      assertThat(cluster.client.status().nodes().get(0).problems())
          .anyMatch(problem -> problem.contains("lacks commits that " + stranger + " had"));

      cluster.client.removeMember(stranger);

      assertThat(cluster.client.status().nodes().get(0).problems())
          .noneMatch(problem -> problem.contains("lacks commits"));
    }
  }

  private static List<Integer> voters(TestCluster cluster) {
    return IntStream.range(0, 4)
        .filter(node -> cluster.ledger(node).status().memberId() != null)
        .boxed()
        .toList();
  }

  private static void copy(Path from, Path to) throws IOException, InterruptedException {
    assertThat(new ProcessBuilder("cp", "-a", from.toString(), to.toString()).start().waitFor())
        .isZero();
  }

  private static void awaitEnd(Node node) {
    try {
      node.awaitTermination();
    } catch (InterruptedException e) {
      throw new IllegalStateException(e);
    }
  }
}
