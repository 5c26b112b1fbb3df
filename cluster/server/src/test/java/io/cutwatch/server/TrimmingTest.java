package io.cutwatch.server;

import static io.cutwatch.api.Verdict.DETECTED;
import static io.cutwatch.api.Verdict.INCOMPLETE;
import static io.cutwatch.api.Verdict.NEVER_HELD;
import static io.cutwatch.node.Patience.eventually;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.cutwatch.api.Abandon;
import io.cutwatch.api.Debugger;
import io.cutwatch.api.Explanation;
import io.cutwatch.api.HttpNode;
import io.cutwatch.api.Prelude;
import io.cutwatch.api.Recheck;
import io.cutwatch.api.Report;
import io.cutwatch.api.RunFinish;
import io.cutwatch.api.RunStart;
import io.cutwatch.api.Status;
import io.cutwatch.api.StoredHistory;
import io.cutwatch.api.WatchReport;
import io.cutwatch.model.CutEntry;
import io.cutwatch.model.Detection;
import io.cutwatch.model.Excerpt;
import io.cutwatch.model.Gap;
import io.cutwatch.model.HistoryIds;
import io.cutwatch.model.WatchSpec;
import io.cutwatch.node.peers.Job;
import io.cutwatch.node.peers.Peer;
import io.cutwatch.node.peers.RemotePeer;
import io.cutwatch.os.Directories;
import io.cutwatch.probe.Probe;
import io.cutwatch.report.TextReport;
import io.cutwatch.shipper.Shipper;
import io.cutwatch.shipper.ShipperConfig;
import io.cutwatch.wire.Address;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.function.BooleanSupplier;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestInstance;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Isolated;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Runs with a retention, on real nodes. Three processes pass a lock and the leadership round. */
@Timeout(180)
@TestInstance(TestInstance.Lifecycle.PER_CLASS)
@Isolated
@Tag("slow")
class TrimmingTest {
  private static final List<String> ROSTER = List.of("a", "b", "c");
  private static final WatchSpec CLASH =
      new WatchSpec("clash", "lock[$k]@$x AND lock[$k]@$y", null);
  private static final WatchSpec SPLIT = new WatchSpec("split", "leader@a AND leader@c", null);
  private static final int KEYS = 5;
  private static final Duration PAST_GIVING_UP = Duration.ofSeconds(65);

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
  void theAnswersOutliveAWipedNodeAndEverySnapshot() throws IOException {
    var app = new App("faults", Duration.ofSeconds(1));
    Detection first = app.clash(0);
    app.runPastATrim();

    cluster.stop(0);
    app.runPastATrim();
    app.clash(1);
    Directories.deleteTree(cluster.directory(0));
    cluster.start(0, NodeConfig.Start.RESTART);
    app.runUntil("the wiped node has caught up", this::isHealthy);

    for (int node = 0; node < 3; node++) {
      cluster.stop(node);
      Directories.deleteTree(cluster.directory(node).resolve("checkers"));
    }
    cluster.start(0, NodeConfig.Start.RESTART);
    cluster.start(1, NodeConfig.Start.RESTART);
    app.clash(2);
    cluster.start(2, NodeConfig.Start.RESTART);
    app.runUntil("all are back", this::isHealthy);

    assertThatEvidenceStandsIn("faults", 1);
    Prelude prelude = client.preludes("faults").get(0);
    assertThatThrownBy(
            () -> client.readHistory("faults", HistoryIds.parse(prelude.history()), 0, 1))
        .hasMessageContaining("has been trimmed up to byte");
    assertThat(client.histories("faults")).extracting(StoredHistory::process).isEqualTo(ROSTER);
    client.addWatches("faults", List.of(new WatchSpec("late", "leader@a AND leader@b", null)));
    app.runPastATrim();

    List<WatchReport> end = app.finish().watches();
    assertThat(end)
        .extracting(WatchReport::verdict)
        .containsExactly(DETECTED, NEVER_HELD, INCOMPLETE);
    assertThat(end.get(0).detections()).hasSize(3);
    assertThat(client.detections("faults", null, 0, 1).get(0).detection()).isEqualTo(first);
    FinalReports.assertAsMadeOrSettled(end.get(0).detections().get(0).detection(), first);
    assertThat(end.get(1).terms().get(0).held()).isEqualTo(app.rounds);
    assertThat(end.get(2).gaps())
        .extracting(Gap::reason)
        .containsExactly("history was trimmed before the watch was added");
  }

  @Test
  void aSpreadRunIsTrimmedAndKeepsItsNumbers() {
    var app = new App("spread", Duration.ofSeconds(1), ROSTER, 3);
    for (int key = 0; key < KEYS; key++) {
      app.runPastATrim();
      app.clash(key);
    }

    List<WatchReport> end = app.finish().watches();
    assertThat(end).extracting(WatchReport::verdict).containsExactly(DETECTED, NEVER_HELD);
    assertThat(end.get(1).terms().get(0).held()).isEqualTo(app.rounds);
  }

  @Test
  void aPausedProcessKeepsWhatItCouldStillMatch() {
    var app = new App("paused", Duration.ofSeconds(1));
    app.runPastATrim();
    long nextTerm = app.rounds + 1;
    app.awake = 2;
    app.runUntil(
        "status names the paused process",
        () ->
            app.retention().holds().stream().filter(hold -> hold.reason().endsWith(" on c")).count()
                == 2);

    Status.HoldCost cost = app.retention().cost();
    assertThat(cost.bytesPerSecond()).isPositive();
    app.runUntil(
        "the cost rises",
        () ->
            Stream.ofNullable(app.retention().cost())
                .anyMatch(now -> now.keptBytes() > cost.keptBytes()));

    app.probes.get(2).flag("leader").set(true);
    app.probes.get(2).flag("leader").set(false);
    assertThat(app.awaitDetection(1).cut())
        .extracting(CutEntry::interval)
        .containsExactly(nextTerm, nextTerm);
    app.awake = 3;
    app.runUntil("nothing is held back", () -> app.retention().holds().isEmpty());
    assertThat(app.finish().watches()).allMatch(watch -> watch.gaps().isEmpty());
  }

  @Test
  void historyThatIsStillKeptServesExplanationsAndLateWatches() {
    var app = new App("kept", Duration.ofSeconds(8));
    app.clash(0);
    app.runUntil("a base is made", () -> cluster.run("kept").retention().newest().number() > 0);
    client.addWatches("kept", List.of(new WatchSpec("late", CLASH.condition(), null)));
    app.runUntil(
        "a base covers the late watch",
        () -> cluster.run("kept").retention().newest().lastWatchId() == 3);

    Report end = app.finish();
    assertThat(end.watches().get(2).gaps()).isEmpty();
    assertThat(end.watches().get(2).detections().get(0).detection().cut())
        .extracting(CutEntry::interval)
        .containsOnly(1L);
    Explanation explanation = client.explainDetection("kept", 1, List.of());
    assertThat(explanation.excerpt().lanes()).hasSizeGreaterThanOrEqualTo(2);
  }

  @Test
  void aRearmedWatchGainsNoGapAndShedsNoneAndIsTrimmedAsEver() {
    var app = new App("rearmed", Duration.ofSeconds(1));
    app.clash(0);
    app.runPastATrim();
    client.addWatches("rearmed", List.of(new WatchSpec("late", "leader@a AND leader@b", null)));
    app.runPastATrim();
    for (WatchSpec watch : client.watches("rearmed")) {
      client.rearmWatch("rearmed", watch.name(), System.currentTimeMillis() * 1_000);
    }
    app.runPastATrim();
    app.clash(1);
    app.runUntil(
        "the live report has the earlier arming's gap",
        () -> client.report("rearmed", 0).watches().get(2).gaps().stream().anyMatch(Gap::lost));

    List<WatchReport> end = app.finish().watches();
    assertThat(end)
        .extracting(WatchReport::verdict)
        .containsExactly(DETECTED, NEVER_HELD, INCOMPLETE);
    assertThat(end.get(0).detections()).hasSize(2);
    assertThat(end.get(2).gaps())
        .extracting(Gap::reason)
        .containsExactly("history was trimmed before the watch was added");
  }

  @Test
  void trimmingGoesOnOnceAProcessThatWasLostWithItsFlagsUpIsAbandoned(@TempDir Path spool)
      throws InterruptedException {
    var app = new App("abandoned", Duration.ofSeconds(1), List.of("a", "b"), 1);
    app.awake = 2;
    List<Address> stores = cluster.addresses.stream().map(Address::store).toList();
    try (Probe lost = Probe.builder("c").run("abandoned").spool(spool).open()) {
      try (var shipper = Shipper.start(new ShipperConfig("lost", spool, stores, null, null))) {
        assertThat(shipper.awaitReady(Duration.ofMinutes(1))).isTrue();
        lost.flag("leader").set(true);
        lost.keyedFlag("lock").set(0, true);
        eventually(
            "both flags are seen up",
            () ->
                client.report("abandoned", 0).watches().stream()
                    .allMatch(w -> w.terms().size() == 2 && w.terms().get(1).held() == 1));
      }
      lost.flag("leader").set(false);
      lost.keyedFlag("lock").set(0, false);
      byte[] released = lost.stamp();
      app.probes.forEach(probe -> probe.accept(released));
    }
    client.abandon("abandoned", new Abandon(Abandon.Kind.PROCESS, "c"));
    client.abandon("abandoned", new Abandon(Abandon.Kind.HOST, "lost"));

    app.runPastATrim();
    assertThat(app.finish().watches()).extracting(WatchReport::verdict).containsOnly(INCOMPLETE);
  }

  @Test
  void aProcessThatIsDeadForSomeShortRetentionsMissesNoMatch() {
    var app = new App("restarted", Duration.ofSeconds(1), List.of("a", "b"), 1);
    app.awake = 2;
    try (Probe first = cluster.probe("restarted", "c")) {
      first.keyedFlag("lock");
    }
    app.runFor(Duration.ofSeconds(5));
    try (Probe again = cluster.probe("restarted", "c")) {
      again.keyedFlag("lock").set(0, true);
    }

    WatchReport clash = app.finish().watches().get(0);
    assertThat(clash.gaps()).isEmpty();
    assertThat(clash.detections())
        .flatExtracting(found -> found.detection().cut())
        .extracting(CutEntry::interval)
        .containsExactly(1L, 1L, 1L, 1L);
  }

  @Test
  void aProcessThatJoinsLateMatchesTheFirstLeadersThoughTheyAreTrimmed() {
    var app = new App("joined", Duration.ofSeconds(1));
    client.addWatches("joined", List.of(new WatchSpec("any", "leader@$x AND leader@$y", null)));
    app.runPastATrim();
    try (Probe late = cluster.probe("joined", "late")) {
      late.flag("leader").set(true);
    }
    app.awaitDetection(3);
    assertThatThrownBy(() -> client.explainDetection("joined", 1, List.of()))
        .hasMessageContaining("has been trimmed");

    WatchReport any = app.finish().watches().get(2);
    assertThat(any.gaps()).extracting(Gap::process).doesNotContain("late");
    assertThat(any.detections())
        .flatExtracting(found -> found.detection().cut())
        .extracting(CutEntry::interval)
        .containsExactly(1L, 1L, 1L, 1L, 1L, 1L);
  }

  @Test
  void trimmingGoesOnThoughALateWatchNeedsAnEndedProcessInTheNewestCut() {
    var app = new App("job", Duration.ofSeconds(8));
    app.probes.forEach(probe -> probe.flag("other"));
    try (Probe job = cluster.probe("job", "job")) {
      job.flag("other").set(true);
      job.flag("other").set(false);
    }
    eventually("the job is stored", () -> client.histories("job").size() == 4);
    long before = cluster.run("job").retention().newest().number();
    app.runUntil("a base is made", () -> cluster.run("job").retention().newest().number() > before);
    client.addWatches("job", List.of(new WatchSpec("late", "other@$x AND other@a", null)));
    app.runUntil(
        "a base covers the late watch",
        () -> cluster.run("job").retention().newest().lastWatchId() == 3);
    app.runPastATrim();
    app.clash(0);
    app.probes.get(0).flag("other").set(true);

    assertThat(app.finish().watches())
        .extracting(WatchReport::verdict)
        .containsExactly(DETECTED, NEVER_HELD, DETECTED);
  }

  @Test
  void noDeadProcessIsGivenUpWhileAHostIsAway(@TempDir Path spool) throws InterruptedException {
    var app = new App("away", Duration.ofSeconds(1), List.of("a", "b"), 1);
    app.awake = 2;
    List<Address> stores = cluster.addresses.stream().map(Address::store).toList();
    try (var shipper = Shipper.start(new ShipperConfig("away", spool, stores, null, null))) {
      assertThat(shipper.awaitReady(Duration.ofMinutes(1))).isTrue();
    }
    try (Probe first = cluster.probe("away", "c")) {
      first.flag("leader");
    }
    app.runFor(PAST_GIVING_UP);
    try (Probe again = cluster.probe("away", "c")) {
      again.flag("leader").set(true);
    }
    client.abandon("away", new Abandon(Abandon.Kind.HOST, "away"));

    assertThat(app.finish().watches().get(1).detections().get(0).detection().cut())
        .extracting(CutEntry::interval)
        .containsOnly(1L);
  }

  @Test
  void aProcessThatRestartsAfterItsShipperHasRetiredMissesNoMatch(@TempDir Path spool)
      throws InterruptedException {
    WatchReport clash = restartAfterRetiring("retired", spool, false);

    assertThat(clash.gaps()).isEmpty();
    assertThat(clash.detections())
        .flatExtracting(found -> found.detection().cut())
        .extracting(CutEntry::interval)
        .containsExactly(1L, 1L, 1L, 1L);
  }

  @Test
  @ExpectedToFail(
      value = "a host that has retired is not expected back",
      withExceptions = AssertionError.class)
  void norDoesOneThatHadHeardFromAnother(@TempDir Path spool) throws InterruptedException {
    assertThat(restartAfterRetiring("heard", spool, true).gaps()).isEmpty();
  }

  private WatchReport restartAfterRetiring(String run, Path spool, boolean hears)
      throws InterruptedException {
    var app = new App(run, Duration.ofSeconds(1), List.of("a", "b"), 1);
    app.awake = 2;
    List<Address> stores = cluster.addresses.stream().map(Address::store).toList();
    var host = new ShipperConfig(run, spool, stores, null, null);
    try (Probe first = Probe.builder("c").run(run).spool(spool).open()) {
      first.keyedFlag("lock");
      if (hears) {
        app.round();
        first.accept(app.probes.get(0).stamp());
      }
    }
    shipAndRetire(host);
    try (Probe again = Probe.builder("c").run(run).spool(spool).open()) {
      again.keyedFlag("lock").set(0, true);
    }
    app.runFor(PAST_GIVING_UP);
    app.runPastATrim();
    shipAndRetire(host);

    return app.finish().watches().get(0);
  }

  private static void shipAndRetire(ShipperConfig host) throws InterruptedException {
    try (var shipper = Shipper.start(host)) {
      if (!shipper.awaitReady(Duration.ofMinutes(1)) || !shipper.retire(Duration.ofMinutes(1))) {
        throw new IllegalStateException("the shipper has not retired");
      }
    }
  }

  @Test
  void rearmingMoreOftenThanTheRetentionStopsNoTrimming() {
    var app = new App("often", Duration.ofSeconds(3));
    long[] rearmed = {System.nanoTime()};
    for (int trims = 0; trims < 2; trims++) {
      long trimmed = app.retention().trimmedBytes();
      app.runUntil(
          "history is trimmed",
          () -> {
            if (System.nanoTime() - rearmed[0] > Duration.ofSeconds(2).toNanos()) {
              client.rearmWatch("often", SPLIT.name(), System.currentTimeMillis() * 1_000);
              rearmed[0] = System.nanoTime();
            }
            return app.retention().trimmedBytes() > trimmed;
          });
    }
    app.clash(0);
    assertThat(app.finish().watches())
        .extracting(WatchReport::verdict)
        .containsExactly(DETECTED, NEVER_HELD);
  }

  @Test
  void aDetectionIsExplainedAndVerifiedAfterItsTrimWhicheverNodeIsDown() {
    var app = new App("evidence", Duration.ofSeconds(1));
    for (int node = 0; node < 3; node++) {
      app.round();
      app.clash(node);
      cluster.stop(node);
      app.runPastATrim();
      assertThatEvidenceStandsIn("evidence", node + 1);
      cluster.start(node, NodeConfig.Start.RESTART);
      app.runUntil("it is back", this::isHealthy);
    }
    app.finish();

    assertThat(client.rechecks("evidence", 0))
        .extracting(Recheck::sequence)
        .containsExactly(1L, 2L, 3L);
    assertThat(TextReport.of(client.explainDetection("evidence", 1, List.of("a"))))
        .contains("b -> c -> a", "This is what was known at");
    assertThatThrownBy(() -> client.explainDetection("evidence", 1, List.of("c")))
        .hasMessageContaining("the cut of detection 1 has no");
  }

  @Test
  void aNodeExplainsSeveralDetectionsToAnotherInOneCall() {
    var app = new App("several", Duration.ofHours(1));
    for (int key = 0; key < 2; key++) {
      app.round();
      app.clash(key);
    }
    app.finish();
    Peer peer = new RemotePeer(new HttpNode(cluster.addresses.get(0), null));
    List<Peer.Explained> answers = new ArrayList<>();

    eventually(
        "its checker has answered both",
        () -> {
          answers.clear();
          try {
            answers.addAll(peer.explainAll(Job.whole("several"), List.of(2L, 1L)));
          } catch (UncheckedIOException stillOpening) {
            return false;
          }
          return answers.size() == 2;
        });

    assertThat(answers)
        .map(answer -> answer.insight().excerpt())
        .containsExactly(
            client.explainDetection("several", 2, List.of()).excerpt(),
            client.explainDetection("several", 1, List.of()).excerpt());
  }

  private void assertThatEvidenceStandsIn(String run, long sequence) {
    Explanation explanation = client.explainDetection(run, sequence, List.of());
    assertThat(explanation.keptMicros()).isNotNull();
    assertThat(explanation.excerpt().heard()).hasSize(2).allMatch(Excerpt.News::exact);
    assertThat(client.rechecks(run, sequence - 1).get(0))
        .returns(sequence, Recheck::sequence)
        .returns("verified", Recheck::outcome);
  }

  private boolean isHealthy() {
    return client.status().nodes().stream()
        .allMatch(node -> node.up() && node.problems().isEmpty() && node.missingCopies() == 0);
  }

  private final class App {
    final String run;
    final List<Probe> probes;
    int awake = 3;
    long rounds;

    App(String run, Duration retention) {
      this(run, retention, ROSTER, 1);
    }

    App(String run, Duration retention, List<String> processes, int spread) {
      this.run = run;
      client.startRun(
          run,
          new RunStart(ROSTER, List.of(), List.of(CLASH, SPLIT))
              .withSpread(spread)
              .retaining(retention));
      probes = processes.stream().map(name -> cluster.probe(run, name)).toList();
      for (Probe probe : probes) {
        probe.flag("leader");
        probe.keyedFlag("lock");
      }
    }

    /** Each process that is awake leads and locks every key once, in turn. */
    void round() {
      rounds++;
      for (int turn = 0; turn < awake; turn++) {
        Probe holder = probes.get(turn);
        holder.flag("leader").set(true);
        for (int key = 0; key < KEYS; key++) {
          holder.keyedFlag("lock").set(key, true);
          holder.keyedFlag("lock").set(key, false);
        }
        holder.flag("leader").set(false);
        probes.get((turn + 1) % awake).accept(holder.stamp());
      }
    }

    void runUntil(String what, BooleanSupplier condition) {
      eventually(
          what,
          () -> {
            for (int i = 0; i < 20; i++) {
              round();
            }
            return condition.getAsBoolean();
          });
    }

    void runFor(Duration time) {
      for (long second = 0; second < time.toSeconds(); second++) {
        long end = System.nanoTime() + Duration.ofSeconds(1).toNanos();
        runUntil("a second has passed", () -> System.nanoTime() > end);
      }
    }

    /** Until all that has been confirmed by now has been trimmed. */
    void runPastATrim() {
      long confirmed = client.histories(run).stream().mapToLong(StoredHistory::length).sum();
      runUntil("history is trimmed", () -> retention().trimmedBytes() > confirmed + 20_000);
    }

    /** Has a and b hold a key at once, and requires its report with the right numbers. */
    Detection clash(int key) {
      List<Probe> both = probes.subList(0, 2);
      // So that both holds follow all of the last round.
      both.get(1).accept(both.get(0).stamp());
      both.forEach(probe -> probe.keyedFlag("lock").set(key, true));
      both.forEach(probe -> probe.keyedFlag("lock").set(key, false));
      both.get(0).accept(both.get(1).stamp());
      Detection found = awaitDetection(key + 1);
      assertThat(found.bindings()).containsEntry("k", Integer.toString(key));
      assertThat(found.cut()).extracting(CutEntry::interval).containsOnly(rounds + 1);
      assertThat(found.afterGaps()).isEmpty();
      return found;
    }

    Detection awaitDetection(int number) {
      eventually("it is detected", () -> !client.detections(run, null, number - 1, 1).isEmpty());
      return client.detections(run, null, number - 1, 1).get(0).detection();
    }

    Status.Retention retention() {
      return Objects.requireNonNull(
          client.status().runs().stream()
              .filter(r -> r.name().equals(run))
              .findAny()
              .orElseThrow()
              .retention());
    }

    Report finish() {
      probes.forEach(Probe::close);
      client.finishRun(run, RunFinish.of(null));
      return cluster.finalReport(run);
    }
  }
}
