package io.cutwatch.server;

import static io.cutwatch.node.Patience.PATIENCE;
import static io.cutwatch.node.Patience.eventually;
import static org.assertj.core.api.Assertions.assertThat;

import io.cutwatch.api.Abandon;
import io.cutwatch.api.ClusterClient;
import io.cutwatch.api.Debugger;
import io.cutwatch.api.HttpNode;
import io.cutwatch.api.RunFinish;
import io.cutwatch.api.RunStart;
import io.cutwatch.launch.FreePorts;
import io.cutwatch.ledger.LedgerView;
import io.cutwatch.model.WatchSpec;
import io.cutwatch.node.Resources;
import io.cutwatch.node.peers.RemotePeer;
import io.cutwatch.os.Directories;
import io.cutwatch.probe.Probe;
import io.cutwatch.server.NodeConfig.Start;
import io.cutwatch.shipper.Shipper;
import io.cutwatch.shipper.ShipperConfig;
import io.cutwatch.wire.Address;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** A lost history gets its verdict with one node of three dead, whose bytes the others all have. */
@Tag("slow")
@Timeout(300)
class AbandoningBesideADeadNodeTest {
  private static final String RUN = "run";
  private static final Duration IN_VAIN = Duration.ofSeconds(8);

  @TempDir Path root;

  private final Resources resources = new Resources();
  private final List<Address> addresses = FreePorts.forNodes(3);
  private final Map<Integer, Node> nodes = new HashMap<>();
  private final Debugger client = resources.add(new ClusterClient(addresses, null, PATIENCE));

  @AfterEach
  void stopAll() {
    resources.close();
    nodes.values().forEach(Node::close);
  }

  @Test
  void afterARestart() throws Exception {
    loseAHistoryAndTheFounder(false);
    stop(1);
    start(1, Start.RESTART);

    assertThat(abandoningSettlesWithin(PATIENCE)).isTrue();
  }

  @Test
  void afterAKill() throws Exception {
    loseAHistory(false);
    stop(1);
    var second = resources.add(new NodeProcess(root.resolve("1"), addresses, 1));
    awaitAllWell();
    stop(0);
    second.kill();
    start(1, Start.RESTART);

    assertThat(abandoningSettlesWithin(PATIENCE)).isTrue();
  }

  @Test
  void afterTheOtherHasComeBackWithAnEmptyStore() throws Exception {
    loseAHistoryAndTheFounder(false);
    stop(1);
    Directories.deleteTree(root.resolve("1").resolve("store"));
    start(1, Start.RESTART);

    assertThat(abandoningSettlesWithin(PATIENCE)).isTrue();
  }

  @Test
  void butNotWhileTheDeadOneMayHaveRecordedBytesThatTheOthersLack() throws Exception {
    loseAHistory(false);
    LedgerView ledger = Objects.requireNonNull(nodes.get(1)).ledger().view();
    eventually("it is recorded", () -> !ledger.confirmedLengths(RUN).isEmpty());
    List.of(0, 1, 2).forEach(this::stop);
    for (int node = 1; node <= 2; node++) {
      Directories.deleteTree(root.resolve(String.valueOf(node)).resolve("store"));
      Directories.deleteTree(root.resolve(String.valueOf(node)).resolve("checkers"));
      start(node, Start.RESTART);
    }
    client.runs();
    assertThat(abandoningSettlesWithin(IN_VAIN)).isFalse();

    start(0, Start.RESTART);
    assertThat(client.awaitVerdicts(RUN, PATIENCE)).isTrue();
    eventually("the history is back", () -> client.histories(RUN).size() == 1);
  }

  @Test
  void ifTheRunBeganOnTheDeadNodeAlone() throws Exception {
    loseAHistoryAndTheFounder(true);

    assertThat(abandoningSettlesWithin(PATIENCE)).isTrue();
  }

  private void loseAHistoryAndTheFounder(boolean alone) throws InterruptedException {
    loseAHistory(alone);
    stop(0);
  }

  private void loseAHistory(boolean alone) throws InterruptedException {
    start(0, Start.INITIALISE);
    client.runs();
    if (!alone) {
      grow();
    }
    client.startRun(RUN, RunStart.watching(List.of(new WatchSpec("w", "f@a AND g@a", null))));
    Path spool = root.resolve("spool");
    var config = new ShipperConfig("host", spool, List.of(addresses.get(0).store()), null, null);
    try (Shipper shipper = Shipper.start(config)) {
      assertThat(shipper.awaitReady(PATIENCE)).isTrue();
      resources.add(Probe.builder("a").run(RUN).spool(spool).open()).flag("f").set(true);
      eventually("it is stored", () -> !client.histories(RUN).isEmpty());
    }
    if (alone) {
      grow();
    }
    for (Address node : addresses) {
      var peer = new RemotePeer(new HttpNode(node, null));
      eventually("it has a copy", () -> !peer.copies(RUN).isEmpty());
    }
  }

  private void grow() {
    start(1, Start.JOIN);
    start(2, Start.JOIN);
    eventually(
        "all vote",
        () ->
            nodes.values().stream()
                .map(node -> node.ledger().status())
                .allMatch(status -> status.voters().size() == 3 && status.memberId() != null));
    awaitAllWell();
  }

  private void awaitAllWell() {
    eventually(
        "all are well",
        () -> client.status().nodes().stream().filter(n -> n.problems().isEmpty()).count() == 3);
  }

  private boolean abandoningSettlesWithin(Duration patience) {
    client.finishRun(RUN, RunFinish.of(List.of("a")));
    client.abandon(RUN, new Abandon(Abandon.Kind.HOST, "host"));
    client.abandon(RUN, new Abandon(Abandon.Kind.PROCESS, "a"));
    return client.awaitVerdicts(RUN, patience);
  }

  private void start(int node, Start start) {
    Address self = addresses.get(node);
    Path directory = root.resolve(String.valueOf(node));
    List<Address> founder = addresses.subList(0, 1);
    nodes.put(node, Node.start(new NodeConfig(self, self, directory, start, founder, null, null)));
  }

  private void stop(int node) {
    Objects.requireNonNull(nodes.remove(node)).close();
  }
}
