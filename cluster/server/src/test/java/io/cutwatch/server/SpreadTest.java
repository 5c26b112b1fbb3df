package io.cutwatch.server;

import static io.cutwatch.node.Patience.eventually;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.cutwatch.api.Debugger;
import io.cutwatch.api.HttpNode;
import io.cutwatch.api.RunStart;
import io.cutwatch.api.Status;
import io.cutwatch.launch.FreePorts;
import io.cutwatch.node.checking.Lenders;
import io.cutwatch.node.peers.Job;
import io.cutwatch.node.peers.Peer;
import io.cutwatch.node.peers.Peers;
import io.cutwatch.node.peers.RemotePeer;
import io.cutwatch.os.Directories;
import io.cutwatch.wire.Address;
import java.nio.file.Path;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestInstance;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Isolated;

/** Spread runs on four real nodes, so that each share must mirror some histories. */
@Timeout(180)
@TestInstance(TestInstance.Lifecycle.PER_CLASS)
@Isolated
@Tag("slow")
class SpreadTest {
  private static final int NODES = 4;

  private TestCluster cluster;
  private Debugger client;

  @BeforeAll
  void startCluster(@TempDir Path root) throws InterruptedException {
    cluster = new TestCluster(root, NODES, null);
    client = cluster.client;
    cluster.startShipper();
  }

  @AfterAll
  void stopCluster() {
    cluster.close();
  }

  @Test
  void answersStayRightWhileNodesStopLoseADiskJoinAndLeave() throws Exception {
    try (var app = new KeyedApp(cluster, "faults", KeyedApp.START.withSpread(3))) {
      app.playRound();
      assertAShareIsOffered(app.run);
      cluster.stop(0);
      app.playRound();
      Directories.deleteTree(cluster.directory(0));
      cluster.start(0, NodeConfig.Start.RESTART);
      app.playRound();
      awaitLevel(app.run);
      cluster.stop(1);
      app.playRound();
      cluster.start(1, NodeConfig.Start.RESTART);
      awaitLevel(app.run);

      Address address = FreePorts.forNodes(1).get(0);
      var config =
          new NodeConfig(
              address, cluster.directory(NODES), NodeConfig.Start.JOIN, cluster.addresses, null);
      try (Node fifth = Node.start(config)) {
        app.playRound();
        eventually(
            "the new node has shares",
            () -> parts(app.run).stream().filter(parts -> !parts.isEmpty()).count() > NODES);
        awaitLevel(app.run);
        app.playRound();
        client.removeMember(address);
        app.playRound();
        fifth.awaitTermination();
      }
      app.playRound();
      app.finish();
    }
  }

  @Test
  void sharesExplainWhatTheyFoundAfterTheyHaveEnded() throws Exception {
    try (var app = new KeyedApp(cluster, "explained", KeyedApp.START.withSpread(4))) {
      app.playRound();
      Status.Run status = client.status().runs().get(0);
      assertThat(status.spread()).isEqualTo(4);
      assertThat(status.processes()).hasSameSizeAs(KeyedApp.ROSTER);
      assertThat(status.watches())
          .filteredOn(watch -> watch.name().equals("split"))
          .singleElement()
          .satisfies(watch -> assertThat(watch.checkers()).hasSizeBetween(2, 3));
      app.finish();
      eventually("the shares have ended", () -> parts(app.run).stream().allMatch(List::isEmpty));
      assertThat(client.explainDetection(app.run, 1, List.of()).excerpt().lanes())
          .hasSizeGreaterThanOrEqualTo(2);
      assertThat(client.explainWatch(app.run, "handed-over").excerpt().lanes())
          .hasSizeGreaterThanOrEqualTo(2);
    }
  }

  @Test
  void aSpreadThatCannotBeHadIsRefused() {
    RunStart start = RunStart.watching(KeyedApp.WATCHES);
    assertThatThrownBy(() -> client.startRun("wide", start.withSpread(5_000)))
        .hasMessageContaining("the spread is from");
  }

  private void assertAShareIsOffered(String run) {
    var share = new Job(run, 3, 1);
    Address first = cluster.addresses.get(0);
    try (var peers = new Peers(first, new RemotePeer(new HttpNode(first, null)), List::of, null)) {
      eventually(
          "a racer offers its snapshot",
          () ->
              Lenders.among(
                      peers, cluster.addresses, share, Set.of(Peer.Index.OPEN, Peer.Index.BEHIND))
                  != null);
    }
  }

  /** What each node does for a run. */
  private List<List<String>> parts(String run) {
    return client.status().nodes().stream()
        .map(
            node ->
                node.jobs().stream()
                    .filter(job -> job.run().equals(run))
                    .map(Status.Job::part)
                    .toList())
        .toList();
  }

  private void awaitLevel(String run) {
    eventually(
        "all nodes are well and level with " + run,
        () ->
            client.status().nodes().stream()
                .allMatch(
                    n ->
                        n.problems().isEmpty()
                            && n.missingCopies() == 0
                            && n.jobs().stream().noneMatch(Status.Job::behind)));
  }
}
