package io.cutwatch.server;

import static io.cutwatch.api.Verdict.DETECTED;
import static io.cutwatch.api.Verdict.NEVER_HELD;
import static io.cutwatch.node.Patience.PATIENCE;
import static io.cutwatch.node.Patience.eventually;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.cutwatch.api.Debugger;
import io.cutwatch.api.HttpNode;
import io.cutwatch.api.Report;
import io.cutwatch.api.Reported;
import io.cutwatch.api.RunFinish;
import io.cutwatch.api.RunStart;
import io.cutwatch.api.Status;
import io.cutwatch.api.Subscription;
import io.cutwatch.api.WatchReport;
import io.cutwatch.launch.FreePorts;
import io.cutwatch.model.CutEntry;
import io.cutwatch.model.Detection;
import io.cutwatch.model.WatchSpec;
import io.cutwatch.node.checking.Donors;
import io.cutwatch.node.peers.Job;
import io.cutwatch.node.peers.Peer;
import io.cutwatch.node.peers.Peers;
import io.cutwatch.node.peers.RemotePeer;
import io.cutwatch.os.Directories;
import io.cutwatch.probe.Probe;
import io.cutwatch.wire.Address;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Objects;
import java.util.Random;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestInstance;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Isolated;

/** Spread runs on four real nodes, so that each share must mirror some histories. */
@Timeout(180)
@TestInstance(TestInstance.Lifecycle.PER_CLASS)
@Isolated
class SpreadTest {
  private static final int NODES = 4;
  private static final List<String> ROSTER = IntStream.range(0, 60).mapToObj(i -> "p" + i).toList();
  private static final List<WatchSpec> WATCHES =
      List.of(
          new WatchSpec("clash", "lock[$k]@$x AND lock[$k]@$y", null),
          new WatchSpec("all-done", "ALL done@p*", null),
          new WatchSpec("handed-over", "token[$k]@$x AND token[$k]@$y", null),
          new WatchSpec("split", "leader@p0 AND leader@p59", null),
          new WatchSpec("two-leaders", "leader@$x AND leader@$y", null));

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
    try (var app = new App("faults", 3)) {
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
    try (var app = new App("explained", 4)) {
      app.playRound();
      Status.Run status = client.status().runs().get(0);
      assertThat(status.spread()).isEqualTo(4);
      assertThat(status.processes()).hasSameSizeAs(ROSTER);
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
    RunStart start = RunStart.watching(WATCHES);
    assertThatThrownBy(() -> client.startRun("wide", start.withSpread(5_000)))
        .hasMessageContaining("the spread is from");
  }

  private void assertAShareIsOffered(String run) {
    var share = new Job(run, 3, 1);
    Address first = cluster.addresses.get(0);
    try (var peers = new Peers(first, new RemotePeer(new HttpNode(first, null)), List::of, null)) {
      eventually(
          "a racer offers its snapshot",
          () -> Donors.among(peers, cluster.addresses, share, Peer.Index.BEHIND) != null);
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

  /** Processes that pass things on through others, and a subscriber. */
  private final class App implements AutoCloseable {
    private static final int KEYS = 6;

    final String run;
    private final Random random = new Random(1);
    private final BlockingQueue<Reported> live = new LinkedBlockingQueue<>();
    private final List<Reported> seen = new ArrayList<>();
    private final Subscription subscription;
    private final List<Probe> probes;
    private Probe holder;
    private long lastKey;

    App(String run, int spread) {
      this.run = run;
      client.startRun(run, new RunStart(ROSTER, List.of(), WATCHES).withSpread(spread));
      subscription = client.follow(run, 0, live::add);
      probes = ROSTER.stream().map(name -> cluster.probe(run, name)).toList();
      holder = probes.get(0);
    }

    /** Near misses everywhere, then overlaps on new keys, which must be reported live. */
    void playRound() throws InterruptedException {
      List<Probe> order = new ArrayList<>(probes);
      Collections.shuffle(order, random);
      for (Probe next : order) {
        passTo(probes.get(random.nextInt(probes.size())));
        passTo(next);
        hold(true);
        hold(false);
      }
      List<String> planted = new ArrayList<>();
      for (int i = 0; i < KEYS; i++) {
        long key = ++lastKey;
        List<Integer> pair = List.of(i, ROSTER.size() - 1 - random.nextInt(40));
        for (int process : pair) {
          probes.get(process).keyedFlag("lock").set(key, true);
          probes.get(process).keyedFlag("lock").set(key, false);
        }
        planted.add(key + " " + pair.stream().map(ROSTER::get).sorted().toList());
      }
      List<String> found = new ArrayList<>();
      while (found.size() < planted.size()) {
        Detection next = nextDetection();
        found.add(
            next.bindings().get("k")
                + " "
                + next.cut().stream().map(CutEntry::process).sorted().toList());
      }
      assertThat(found).containsExactlyInAnyOrderElementsOf(planted);
    }

    private void passTo(Probe next) {
      next.accept(holder.stamp());
      holder = next;
    }

    private void hold(boolean held) {
      holder.flag("leader").set(held);
      IntStream.range(0, KEYS).forEach(key -> holder.keyedFlag("token").set(key, held));
    }

    private Detection nextDetection() throws InterruptedException {
      Reported next =
          Objects.requireNonNull(
              live.poll(PATIENCE.toSeconds(), TimeUnit.SECONDS), "no detection came");
      seen.add(next);
      return next.detection();
    }

    void finish() throws InterruptedException {
      probes.forEach(probe -> probe.flag("done").set(true));
      assertThat(nextDetection().cut()).hasSameSizeAs(ROSTER);
      probes.forEach(Probe::close);
      client.finishRun(run, RunFinish.of(ROSTER));
      Report end = cluster.finalReport(run);
      assertThat(end.watches())
          .extracting(WatchReport::verdict)
          .containsExactly(DETECTED, DETECTED, NEVER_HELD, NEVER_HELD, NEVER_HELD);
      assertThat(end.watches()).allMatch(watch -> watch.gaps().isEmpty());
      assertThat(client.detections(run, null, 0, 100)).isEqualTo(seen);
    }

    @Override
    public void close() {
      probes.forEach(Probe::close);
      subscription.close();
    }
  }
}
