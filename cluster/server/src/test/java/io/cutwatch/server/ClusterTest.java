package io.cutwatch.server;

import static io.cutwatch.api.Verdict.DETECTED;
import static io.cutwatch.api.Verdict.INCOMPLETE;
import static io.cutwatch.api.Verdict.NEVER_HELD;
import static io.cutwatch.node.Patience.PATIENCE;
import static io.cutwatch.node.Patience.eventually;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.cutwatch.api.Abandon;
import io.cutwatch.api.ClusterClient;
import io.cutwatch.api.Debugger;
import io.cutwatch.api.Report;
import io.cutwatch.api.Reported;
import io.cutwatch.api.RunFinish;
import io.cutwatch.api.RunStart;
import io.cutwatch.api.Status;
import io.cutwatch.api.StoredHistory;
import io.cutwatch.api.Subscription;
import io.cutwatch.api.Verdict;
import io.cutwatch.api.WatchReport;
import io.cutwatch.launch.FreePorts;
import io.cutwatch.model.BadInputException;
import io.cutwatch.model.CutEntry;
import io.cutwatch.model.Detection;
import io.cutwatch.model.Gap;
import io.cutwatch.model.HistoryIds;
import io.cutwatch.model.WatchSpec;
import io.cutwatch.os.Directories;
import io.cutwatch.probe.Probe;
import io.cutwatch.wire.Address;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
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

/** The whole path, from probes to verdicts. Each test has its own run, and heals what it breaks. */
@Timeout(180)
@TestInstance(TestInstance.Lifecycle.PER_CLASS)
@Isolated
class ClusterTest {
  private static final List<String> ROSTER = List.of("a", "b");
  private static final WatchSpec CLASH =
      new WatchSpec("clash", "lock[$k]@$x AND lock[$k]@$y", null);
  private static final WatchSpec SPLIT = new WatchSpec("split", "leader@a AND leader@b", null);

  private TestCluster cluster;
  private Debugger client;

  @BeforeAll
  void startCluster(@TempDir Path root) throws InterruptedException {
    cluster = new TestCluster(root, 3, null);
    client = cluster.client;
    cluster.startShipper();
  }

  @AfterAll
  void stopCluster() {
    cluster.close();
  }

  @Test
  void reportsAnOverlapLiveAndGivesFinalVerdicts() throws Exception {
    try (var app = new App("live", CLASH, SPLIT)) {
      app.handOverLeadership();
      app.clash(17);
      Detection live = app.nextDetection().detection();
      assertThat(live.bindings()).containsEntry("k", "17");
      assertThat(live.cut())
          .extracting(CutEntry::process)
          .containsExactlyInAnyOrderElementsOf(ROSTER);

      Report running = client.report("live", 10);
      assertThat(verdicts(running)).containsExactly(DETECTED, INCOMPLETE);
      assertThat(running.watches().get(1).gaps()).isNotEmpty();

      Status.Run status = statusOf("live");
      assertThat(status.processes()).extracting(Status.Process::name).isEqualTo(ROSTER);
      assertThat(status.watches().get(0).checkers()).hasSizeGreaterThanOrEqualTo(1);

      Report end = app.finish();
      assertThat(verdicts(end)).containsExactly(DETECTED, NEVER_HELD);
      assertKept(end, List.of(new Reported(1, live)));
    }
    List<StoredHistory> histories = client.histories("live");
    assertThat(histories).extracting(StoredHistory::process).isEqualTo(ROSTER);
    long id = HistoryIds.parse(histories.get(0).history());
    int length = (int) histories.get(0).length();
    assertThat(client.readHistory("live", id, 0, length)).hasSize(length);
    assertThatThrownBy(() -> client.readHistory("live", id, 1, length))
        .isInstanceOf(BadInputException.class);
  }

  @Test
  void deliversEachDetectionOnceWhileNodesStopAndLoseTheirDisks() throws Exception {
    try (var app = new App("faults", CLASH, SPLIT)) {
      List<Reported> seen = new ArrayList<>();
      for (int node = 0; node < 3; node++) {
        cluster.stop(node);
        app.handOverLeadership();
        app.clash(node);
        seen.add(app.nextDetection());
        if (node == 1) {
          Directories.deleteTree(cluster.directory(node));
        }
        cluster.start(node, NodeConfig.Start.RESTART);
        awaitHealthy();
      }
      Report end = app.finish();
      assertThat(verdicts(end)).containsExactly(DETECTED, NEVER_HELD);
      assertThat(seen)
          .extracting(found -> found.detection().bindings().get("k"))
          .containsExactly("0", "1", "2");
      assertKept(end, seen);
      assertThat(app.detections).isEmpty();
    }
  }

  @Test
  void checksTheBacklogAfterAllNodesWereDown() throws Exception {
    try (var app = new App("outage", CLASH)) {
      app.clash(1);
      Reported before = app.nextDetection();
      IntStream.range(0, 3).parallel().forEach(cluster::stop);
      app.clash(2);
      IntStream.range(0, 3).forEach(node -> cluster.start(node, NodeConfig.Start.RESTART));
      Reported after = app.nextDetection();
      assertKept(app.finish(), List.of(before, after));
    }
    awaitHealthy();
  }

  @Test
  void checksAWatchAddedAfterTheFinishEvenUnderAUsedName() throws Exception {
    try (var app = new App("afterwards", SPLIT)) {
      app.handOverLeadership();
      app.clash(5);
      assertThat(verdicts(app.finish())).containsExactly(NEVER_HELD);
    }
    client.removeWatch("afterwards", "split");
    client.addWatches("afterwards", List.of(new WatchSpec("split", CLASH.condition(), null)));
    assertThat(verdicts(cluster.finalReport("afterwards"))).containsExactly(DETECTED);
  }

  @Test
  void waitsForAHostWhoseHistoryIsLate() throws Exception {
    try (var app = new App("late", CLASH, SPLIT)) {
      cluster.stopShipper();
      app.handOverLeadership();
      app.clash(9);
      app.end();
      client.finishRun("late", RunFinish.of(ROSTER));
      assertThat(client.awaitVerdicts("late", Duration.ofMillis(300))).isFalse();
      assertThat(verdicts(client.report("late", 0))).containsExactly(INCOMPLETE, INCOMPLETE);
      cluster.startShipper();
      assertThat(verdicts(cluster.finalReport("late"))).containsExactly(DETECTED, NEVER_HELD);
    }
  }

  @Test
  void detectsInHistoryThatIsWrittenAfterTheFinish() throws Exception {
    try (var app = new App("straggler", CLASH, SPLIT)) {
      app.handOverLeadership();
      client.finishRun("straggler", RunFinish.of(ROSTER));
      assertThat(verdicts(cluster.finalReport("straggler")))
          .containsExactly(INCOMPLETE, INCOMPLETE);
      app.clash(3);
      assertThat(app.nextDetection().detection().watch()).isEqualTo("clash");
      app.end();
      eventually(
          "the ended histories are checked",
          () -> verdicts(client.report("straggler", 0)).equals(List.of(DETECTED, NEVER_HELD)));
    }
  }

  @Test
  void abandonTurnsWhatIsLateIntoWhatIsLost() throws Exception {
    try (var app = new App("abandoned", SPLIT)) {
      app.handOverLeadership();
    }
    client.finishRun("abandoned", new RunFinish(List.of("a", "b", "ghost"), List.of("far")));
    assertThatThrownBy(
            () -> client.abandon("abandoned", new Abandon(Abandon.Kind.PROCESS, "ghoul")))
        .hasMessageContaining("has no process \"ghoul\"");
    client.abandon("abandoned", new Abandon(Abandon.Kind.PROCESS, "ghost"));
    client.abandon("abandoned", new Abandon(Abandon.Kind.HOST, "far"));
    WatchReport watch = cluster.finalReport("abandoned").watches().get(0);
    assertThat(watch.verdict()).isEqualTo(INCOMPLETE);
    assertThat(watch.gaps()).allMatch(Gap::lost).extracting(Gap::process).contains("ghost", "*");
    assertThatThrownBy(() -> client.abandon("abandoned", new Abandon(Abandon.Kind.PROCESS, "a")))
        .hasMessageContaining("is whole");
  }

  @Test
  void aNodeJoinsDuringARunAndLeavesAgain() throws Exception {
    try (var app = new App("members", CLASH, SPLIT)) {
      app.handOverLeadership();
      app.clash(1);
      Reported first = app.nextDetection();
      Address address = FreePorts.forNodes(1).get(0);
      var config =
          new NodeConfig(
              address, cluster.directory(3), NodeConfig.Start.JOIN, cluster.addresses, null);
      try (Node fourth = Node.start(config);
          var throughFourth = new ClusterClient(List.of(address))) {
        assertThat(throughFourth.detections("members", null, 0, 10)).containsExactly(first);
        assertThat(throughFourth.histories("members"))
            .extracting(StoredHistory::process)
            .isEqualTo(ROSTER);
        assertThat(client.status().nodes()).hasSize(4);
        app.clash(2);
        app.nextDetection();
        client.removeMember(address);
        fourth.awaitTermination();
      }
      app.clash(3);
      Report end = app.finish();
      assertThat(verdicts(end)).containsExactly(DETECTED, NEVER_HELD);
      assertThat(end.lastSequence()).isEqualTo(3);
    }
    awaitHealthy();
  }

  @Test
  void aDeletedRunEndsItsSubscriptions() throws Exception {
    try (var app = new App("a/b ?&é", SPLIT)) {
      client.deleteRun(app.run);
      assertThat(app.subscription.ended())
          .failsWithin(PATIENCE)
          .withThrowableThat()
          .withMessageContaining("was deleted");
    }
  }

  /** They are stored as they were made. The report differs at most in what it has settled. */
  private void assertKept(Report end, List<Reported> made) {
    assertThat(client.detections(end.run(), null, 0, 100)).isEqualTo(made);
    assertThat(end.watches().get(0).detections())
        .zipSatisfy(
            made,
            (reported, original) -> {
              assertThat(reported.sequence()).isEqualTo(original.sequence());
              FinalReports.assertAsMadeOrSettled(reported.detection(), original.detection());
            });
  }

  private Status.Run statusOf(String run) {
    return client.status().runs().stream()
        .filter(r -> r.name().equals(run))
        .findFirst()
        .orElseThrow();
  }

  private void awaitHealthy() {
    eventually(
        "all nodes are well",
        () -> {
          List<Status.Node> nodes = client.status().nodes();
          return nodes.size() == 3
              && nodes.stream().allMatch(n -> n.problems().isEmpty() && n.missingCopies() == 0);
        });
  }

  private static List<Verdict> verdicts(Report report) {
    return report.watches().stream().map(WatchReport::verdict).toList();
  }

  /** Two processes in a run of their own, and a subscriber. */
  private final class App implements AutoCloseable {
    final String run;
    final BlockingQueue<Reported> detections = new LinkedBlockingQueue<>();
    final Subscription subscription;
    private final Probe a;
    private final Probe b;

    App(String run, WatchSpec... watches) {
      this.run = run;
      client.startRun(run, RunStart.watching(List.of(watches)));
      subscription = client.follow(run, 0, detections::add);
      a = cluster.probe(run, "a");
      b = cluster.probe(run, "b");
    }

    void handOverLeadership() {
      for (Probe leader : List.of(a, b)) {
        leader.flag("leader").set(true);
        leader.flag("leader").set(false);
        (leader == a ? b : a).accept(leader.stamp());
      }
    }

    void clash(long key) {
      a.keyedFlag("lock").set(key, true);
      b.keyedFlag("lock").set(key, true);
    }

    Reported nextDetection() throws InterruptedException {
      return Objects.requireNonNull(
          detections.poll(PATIENCE.toSeconds(), TimeUnit.SECONDS), "no detection came");
    }

    void end() {
      a.close();
      b.close();
    }

    Report finish() {
      end();
      client.finishRun(run, RunFinish.of(ROSTER));
      return cluster.finalReport(run);
    }

    @Override
    public void close() {
      end();
      subscription.close();
    }
  }
}
