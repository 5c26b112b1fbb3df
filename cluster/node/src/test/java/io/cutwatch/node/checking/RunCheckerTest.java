package io.cutwatch.node.checking;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.cutwatch.api.DebuggerException;
import io.cutwatch.api.RunFinish;
import io.cutwatch.api.Timing;
import io.cutwatch.api.Verdict;
import io.cutwatch.checker.base.TrimmedUnreadException;
import io.cutwatch.history.Provenance;
import io.cutwatch.ledger.Command;
import io.cutwatch.model.ClockAccount;
import io.cutwatch.model.ClockSettings;
import io.cutwatch.model.ClockSettings.Sighting;
import io.cutwatch.model.Pieces;
import io.cutwatch.model.WatchSpec;
import io.cutwatch.node.DataDirectory;
import io.cutwatch.node.EmbeddedNode;
import io.cutwatch.node.Patience;
import io.cutwatch.node.Resources;
import io.cutwatch.node.histories.Histories;
import io.cutwatch.node.histories.ScriptedHistories;
import io.cutwatch.node.peers.Job;
import io.cutwatch.node.peers.NodeHealth;
import io.cutwatch.node.snapshots.Workspace;
import io.cutwatch.probe.StampKind;
import io.cutwatch.probe.scripted.ScriptedProbe;
import java.io.IOException;
import java.lang.reflect.Proxy;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A job's checker on a made-up clock: when it commits, what it saves, and when it waits. */
@Timeout(60)
class RunCheckerTest {
  private final HeldLedger ledger = new HeldLedger();
  private final ScriptedHistories histories = new ScriptedHistories();
  private final ManualScheduler time = new ManualScheduler();
  private MemoryAccount memory = new MemoryAccount(32 << 20);
  private Lenders lenders = Lenders.NONE;
  private Path root;
  private Workspace workspace;
  private JobSnapshots saved;
  private int shipped;

  @BeforeEach
  void startRun(@TempDir Path root) {
    this.root = root;
    workspace = new Workspace(Job.whole("r").directory(root));
    start("r");
  }

  @Test
  void theFirstRacerSendsADetectionWithNoTimePassing() {
    RunChecker checker = open("r", true);
    time.settle();

    write("r", checker);
    time.settle();

    assertThat(ledger.commitNext()).isInstanceOf(Command.RecordDetections.class);
  }

  @ParameterizedTest
  @CsvSource({"up@a FOR 20s, 0", "up@a FOR 1s, 1", "up@a, 1"})
  void whatWasFoundBeforeTheNewsOfAJumpIsRecordedOnlyIfItStillHolds(String condition, int count) {
    var watches = List.of(new WatchSpec("w", condition, null));
    ledger
        .real
        .submit(
            new Command.StartRun("set", List.of("a"), List.of(), watches, 0, false, null, 0L, ""))
        .join();
    RunChecker lagging = open("set", true);
    time.settle();
    var set =
        new ClockSettings(List.of(Sighting.of(2_000_000, 0), Sighting.of(32_001_000, 30_000_000)));
    var account = new ClockAccount(0, List.of(Provenance.ANY_NAMED_HOST), set, 0, false);
    ledger
        .real
        .submit(new Command.ReportClock("set", "h", List.of(), null, 0, null, account))
        .join();
    ScriptedProbe script = ScriptedProbe.open("set", "a", 1, StampKind.DIRECT);
    script.setWall(1_000_000);
    script.probe().flag("up").set(true);
    script.setWall(34_000_000);
    script.probe().flag("up").set(false);
    histories.append("set", 1, "a", ByteBuffer.wrap(script.bytes()), 0);
    lagging.historyGrew(1, script.bytes().length, 0);
    time.pass(Duration.ofSeconds(1));
    assertThat(ledger.commitNext()).isInstanceOf(Command.RecordDetections.class);

    lagging.runIsNow(ledger.view().run("set"), true);
    for (int second = 0; second < 3; second++) {
      time.pass(Duration.ofSeconds(1));
      while (!ledger.held.isEmpty()) {
        ledger.commitNext();
      }
    }

    assertThat(ledger.view().run("set").detections()).isEqualTo(count);
    assertThat(lagging.health().problem()).isNull();
  }

  @Test
  void theSecondRacerSendsNothingThatTheFirstCommitsInTime() {
    List<RunChecker> racers = List.of(open("r", true), open("r", false));
    time.settle();

    write("r", racers.toArray(RunChecker[]::new));
    time.pass(Duration.ofMillis(10));
    ledger.commitNext();
    time.pass(Duration.ofSeconds(1));

    assertThat(ledger.held).isEmpty();
  }

  @Test
  void theSecondRacerSoonSendsWhatTheFirstDoesNot() {
    RunChecker second = open("r", false);
    time.pass(Duration.ofSeconds(20));

    write("r", second);
    time.pass(Duration.ofMillis(40));

    assertThat(ledger.held).hasSize(1);
  }

  @Test
  void aCheckerIsNotBehindBecauseASurveyTakesLong() {
    List<WatchSpec> watches =
        IntStream.range(0, 100)
            .mapToObj(i -> new WatchSpec("w" + i, "f" + i + "@a", null))
            .toList();
    ledger.real.submit(new Command.StartRun("many", List.of("a"), List.of(), watches, 0)).join();
    RunChecker checker = open("many", true);
    time.settle();

    var survey = saved.survey(checker.job, 0, Long.MAX_VALUE, 0);
    for (int step = 0; step < 50; step++) {
      time.passWithNoStep(Duration.ofMillis(100));
      checker.step(time.nanoTime());
    }

    assertThat(survey).isNotDone();
    assertThat(checker.health().behind()).isFalse();
  }

  @Test
  void lightQuestionsShareAStepButDoNotTakeItOver() {
    write("r");
    RunChecker checker = open("r", true);
    time.settle();
    ledger.commitNext();
    time.settle();
    var found = ledger.view().detections("r", 0, 1).get(0).detection();
    var series =
        new QuestionSeries(
            Collections.nCopies(100, 1L),
            any -> checker.ask(session -> session.explain(found, "up@a", List.of())));
    var end = series.start();

    int steps = 0;
    for (; !end.isDone() && steps < 1_000; steps++) {
      checker.step(time.nanoTime());
    }

    assertThat(series.answersSoFar()).hasSize(100);
    assertThat(steps).isBetween(10, 20);
  }

  @Test
  void aDetectionIsTimedFromThePageThatHeldItsStart() {
    RunChecker checker = open("r", true);
    time.pass(Duration.ofMillis(7));
    ScriptedProbe script = ScriptedProbe.open("r", "a", 1, StampKind.DIRECT);
    int opened = script.bytes().length;
    script.setWall(1_000);
    script.probe().flag("up").set(true);
    byte[] bytes = script.bytes();
    histories.append("r", 1, "a", ByteBuffer.wrap(bytes), 0);

    checker.offer(page(bytes, 0, opened), 900, 950);
    checker.offer(page(bytes, opened, bytes.length), 4_000, 5_000);
    time.pass(Duration.ofMillis(6));
    ledger.commitNext();

    Timing timing = checker.timings().get(0);
    assertThat(Timing.STAGES.stream().map(timing::stageMicros))
        .containsExactly(3_000L, 1_000L, 2_000L, 0L, 0L, 6_000L);
  }

  private static Pieces page(byte[] history, int from, int to) {
    return new Pieces(
        1,
        new long[] {1},
        new long[] {from},
        new int[] {from},
        new int[] {to - from},
        new long[1],
        history);
  }

  @Test
  void aRunThatDoesNotFitWaitsByNameUntilAQuietOneHasRested() {
    memory = new MemoryAccount(4 << 20);
    start("other");
    RunChecker quiet = open("r", true);
    RunChecker other = open("other", true);
    write("other", other);
    time.pass(Duration.ofSeconds(1));
    assertThat(other.health().problem()).contains("waiting for memory");
    assertThat(ledger.held).isEmpty();

    time.pass(Duration.ofSeconds(2));
    time.settleUntil(() -> !ledger.held.isEmpty());

    assertThat(other.health().problem()).isNull();
    assertThat(quiet.health().behind()).isFalse();
  }

  /** A shipper renews its sighting of an ended process twice a second. */
  @Test
  void aRunWhoseProcessesHaveEndedGivesItsMemoryToAnother() {
    memory = new MemoryAccount(4 << 20);
    start("other");
    RunChecker idle = open("r", true);
    RunChecker other = open("other", true);
    ScriptedProbe ended = ScriptedProbe.open("r", "a", 1, StampKind.DIRECT);
    ended.probe().close();
    histories.append("r", 1, "a", ByteBuffer.wrap(ended.bytes()), 0);
    write("other", other);

    for (long micros = 500_000; micros <= 40_000_000; micros += 500_000) {
      idle.historyGrew(1, ended.bytes().length, micros);
      time.pass(Duration.ofMillis(500));
    }

    assertThat(other.health().problem()).isNull();
  }

  @Test
  void soDoesOneWhoseProcessOnlyLivesOnAndWhatTheTimeDecidesIsStillFound() {
    memory = new MemoryAccount(4 << 20);
    var watches = List.of(new WatchSpec("w", "up@a FOR 100s", null));
    ledger.real.submit(new Command.StartRun("stuck", List.of("a"), List.of(), watches, 0)).join();
    ScriptedProbe script = ScriptedProbe.openLive("stuck", "a", "h", 1, StampKind.DIRECT, 1);
    script.probe().flag("up").set(true);
    histories.append("stuck", 1, "a", ByteBuffer.wrap(script.bytes()), 0);
    RunChecker idle = open("stuck", true);
    write("r", open("r", true));

    for (long micros = 500_000; micros <= 140_000_000; micros += 500_000) {
      histories.append("stuck", 1, "a", ByteBuffer.allocate(0), micros);
      idle.historyGrew(1, script.bytes().length, micros);
      time.pass(Duration.ofMillis(500));
      while (!ledger.held.isEmpty()) {
        ledger.commitNext();
      }
      if (micros == 90_000_000) {
        assertThat(ledger.view().run("r").detections()).isOne();
        assertThat(ledger.view().run("stuck").detections()).isZero();
      }
    }

    assertThat(ledger.view().run("stuck").detections()).isOne();
  }

  @Test
  void aRunThatOutgrowsWhatIsLeftWaitsUntilAnotherHasRested() {
    memory = new MemoryAccount(12 << 20);
    start("other");
    open("other", true);
    RunChecker growing = open("r", true);
    time.settle();
    addIdleHistories(growing, 1_500);
    time.settleUntil(() -> growing.health().problem() != null);
    assertThat(growing.health().problem()).contains("waiting for memory");

    write("r", growing);
    time.pass(Duration.ofSeconds(3));
    time.settleUntil(() -> !ledger.held.isEmpty());
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aRunThatOutgrowsTheWholeHeapStopsAndSaysSo(boolean beforeItOpens) {
    memory = new MemoryAccount(4 << 20);
    RunChecker checker = open("r", true);
    if (!beforeItOpens) {
      time.settle();
    }
    addIdleHistories(checker, 1_500);
    time.settleUntil(() -> checker.health().problem() != null);
    assertThat(checker.health().problem()).contains("1500 processes", "CUTWATCH_NODE_HEAP");
    assertThat(checker.health().failures()).isEqualTo(NodeHealth.Checking.FOR_GOOD);

    start("other");
    write("other", open("other", true));
    time.settleUntil(() -> !ledger.held.isEmpty());
  }

  @Test
  void aRunWhoseFlagNamesOutgrowTheHeapStopsAndSaysSo() {
    memory = new MemoryAccount(4 << 20);
    ScriptedProbe script = ScriptedProbe.open("r", "a", 1, StampKind.DIRECT);
    IntStream.range(0, 20_000).forEach(i -> script.probe().flag("job-" + i).set(true));
    histories.append("r", 1, "a", ByteBuffer.wrap(script.bytes()), 0);
    RunChecker checker = open("r", true);
    time.pass(Duration.ofSeconds(2));
    assertThat(checker.health().problem()).contains("flag names", "CUTWATCH_NODE_HEAP");

    start("other");
    write("other", open("other", true));
    time.settleUntil(() -> !ledger.held.isEmpty());
  }

  @Test
  void keyedWatchesOnFewProcessesWaitForMemoryAndLeaveRoomForAnotherRun() {
    memory = new MemoryAccount(64 << 20);
    RunChecker keys = openWithKeyedWatches("keys", 2_000);
    time.settle();
    assertThat(keys.health().problem()).contains("of its watches wait for memory");

    write("r", open("r", true));
    time.settle();
    assertThat(ledger.commitNext()).isInstanceOf(Command.RecordDetections.class);
  }

  @Test
  void aRunWithTooManyWatchesGivesALaterOneItsFairPart() {
    memory = new MemoryAccount(64 << 20);
    RunChecker big = openWithKeyedWatches("big", 2_000);
    time.settle();

    RunChecker small = openWithKeyedWatches("small", 100);
    time.pass(Duration.ofSeconds(1));

    assertThat(small.health().problem()).isNull();
    var progress = small.progress(Duration.ofMinutes(1));
    time.settle();
    assertThat(progress.join()).hasSize(100);
    assertThat(big.health().problem()).contains("of its watches wait for memory");
  }

  @Test
  void anIdleRunWhoseWatchesWaitLeavesItsPartToALiveOneAndComesBackForThem() {
    memory = new MemoryAccount(32 << 20);
    RunChecker idle = openWithKeyedWatches("idle", 400);
    time.settle();
    RunChecker live = openWithKeyedWatches("live", 400);
    ScriptedProbe script = ScriptedProbe.open("live", "a", 1, StampKind.DIRECT);
    for (int second = 0; second < 10; second++) {
      script.probe().flag("busy").set(second % 2 == 0);
      ship("live", script, live);
      time.pass(Duration.ofSeconds(1));
    }
    assertThat(live.health().problem()).isNull();
    assertThat(idle.health().problem()).contains("of its watches wait for memory");

    time.pass(Duration.ofSeconds(40));

    assertThat(idle.health().problem()).isNull();
  }

  @Test
  void busyRunsThatDoNotFitTogetherTakeTurns() {
    memory = new MemoryAccount(4 << 20);
    start("other");
    RunChecker busy = open("r", true);
    RunChecker other = open("other", true);
    ScriptedProbe script = ScriptedProbe.open("r", "a", 1, StampKind.DIRECT);
    write("other", other);

    for (int second = 0; second < 300; second++) {
      script.probe().flag("busy").set(second % 2 == 0);
      script.probe().flag("up").set(second >= 200);
      ship("r", script, busy);
      time.pass(Duration.ofSeconds(1));
      while (!ledger.held.isEmpty()) {
        ledger.commitNext();
      }
      if (second == 199) {
        assertThat(ledger.view().run("other").detections()).isOne();
      }
    }

    assertThat(ledger.view().run("r").detections()).isOne();
  }

  private void ship(String run, ScriptedProbe script, RunChecker told) {
    byte[] bytes = script.bytes();
    histories.append(run, 1, "a", ByteBuffer.wrap(bytes, shipped, bytes.length - shipped), 0);
    shipped = bytes.length;
    told.historyGrew(1, shipped, 0);
  }

  private RunChecker openWithKeyedWatches(String run, int count) {
    List<WatchSpec> watches =
        IntStream.range(0, count)
            .mapToObj(
                i -> new WatchSpec("w" + i, "f%1$s[$k]@$a AND f%1$s[$k]@$b".formatted(i), null))
            .toList();
    ledger.real.submit(new Command.StartRun(run, List.of("a", "b"), List.of(), watches, 0)).join();
    return open(run, true);
  }

  private void addIdleHistories(RunChecker told, int count) {
    for (int id = 2; id < count + 2; id++) {
      byte[] bytes = ScriptedProbe.open("r", "p" + id, id, StampKind.DIRECT).bytes();
      histories.append("r", id, "p" + id, ByteBuffer.wrap(bytes), 0);
      told.historyGrew(id, bytes.length, 0);
    }
  }

  /**
   * As after a restart with less heap: the ledger has watches that no request would now get past.
   */
  @Test
  void aStoredRunWithMoreWatchesThanFitChecksSomeAndNamesTheRest() {
    List<String> roster = IntStream.range(0, 600).mapToObj(i -> "p" + i).toList();
    List<WatchSpec> watches =
        IntStream.range(0, 10_000)
            .mapToObj(i -> new WatchSpec("w" + i, "ALL up@* AND g@p1", null))
            .toList();
    ledger.real.submit(new Command.StartRun("large", roster, List.of(), watches, 0)).join();
    RunChecker large = open("large", true);
    time.pass(Duration.ofSeconds(1));
    assertThat(large.health().problem()).startsWith("9973 of its watches wait for memory");

    RunChecker small = open("r", true);
    write("r", small);
    time.pass(Duration.ofSeconds(1));
    assertThat(ledger.commitNext()).isInstanceOf(Command.RecordDetections.class);

    List<String> most = watches.stream().limit(9_980).map(WatchSpec::name).toList();
    ledger.real.submit(new Command.RemoveWatches("large", most)).join();
    large.runIsNow(ledger.view().run("large"), true);
    time.pass(Duration.ofSeconds(1));
    assertThat(large.health().problem()).isNull();
    var progress = large.progress(Duration.ofMinutes(1));
    time.settle();
    assertThat(progress.join()).hasSize(20);
  }

  @Test
  void aSnapshotIsNotStoredAheadOfItsDetection() throws IOException {
    write("r");
    RunChecker checker = open("r", true);
    time.pass(Duration.ofMinutes(1));
    CompletableFuture<Void> ended = checker.stop();
    time.pass(Duration.ofSeconds(2));
    time.settleUntil(ended::isDone);
    assertThat(workspace.load()).isNull();
    ledger.held.clear();

    checkAndSave();

    assertThat(workspace.load()).isNotNull();
    assertThat(ledger.view().run("r").watch("w").detections()).isEqualTo(1);
  }

  @Test
  void aWatchThatTookOverANameDoesNotInheritItsSnapshot() {
    write("r");
    checkAndSave();
    replaceWatch();

    checkAndSave();

    assertThat(ledger.view().run("r").watch("w").detections()).isEqualTo(1);
  }

  @Test
  void aDamagedSnapshotMeansCheckingAfresh() throws IOException {
    write("r");
    checkAndSave();
    Path file = Job.whole("r").directory(root).resolve("snapshot");
    byte[] bytes = Files.readAllBytes(file);
    bytes[bytes.length / 2] ^= 1;
    Files.write(file, bytes);
    assertThatThrownBy(workspace::load).hasMessageContaining("damaged");
    replaceWatch();

    checkAndSave();

    assertThat(ledger.view().run("r").watch("w").detections()).isEqualTo(1);
  }

  @Test
  void noReportWaitsForACheckerThatIsLookingForASnapshot() {
    List<RunChecker> looking = new ArrayList<>();
    List<Boolean> answered = new ArrayList<>();
    lenders =
        (job, worst) -> {
          answered.add(looking.get(0).progress(Duration.ofHours(1)).isDone());
          return null;
        };
    looking.add(open("r", true));

    time.settle();

    assertThat(answered).containsExactly(true);
  }

  @Test
  void aCheckerThatKeepsFailingIsAnErrorAndNoVerdict() {
    write("r");
    var broken =
        (Histories)
            Proxy.newProxyInstance(
                getClass().getClassLoader(),
                new Class<?>[] {Histories.class},
                (proxy, method, arguments) -> {
                  if (method.getName().equals("read")) {
                    throw new OutOfMemoryError("a planted bug");
                  }
                  return method.invoke(histories, arguments);
                });
    try (var node =
        Resources.build(
            resources ->
                EmbeddedNode.assemble(
                    resources,
                    resources.add(DataDirectory.open(root)),
                    ledger.real,
                    broken,
                    new Checkers(),
                    run -> true))) {
      node.finishRun("r", RunFinish.of(null));

      assertThatThrownBy(() -> node.awaitVerdicts("r", Patience.PATIENCE))
          .isInstanceOf(DebuggerException.class)
          .hasMessageContaining("a planted bug");
      assertThat(node.report("r", 0).verdict()).isEqualTo(Verdict.INCOMPLETE);
    }
  }

  @Test
  void aCheckerThatGoesOnAfterAWaitSaysOnlyThatItIsBehind() {
    ScriptedProbe script = ScriptedProbe.open("r", "a", 1, StampKind.DIRECT);
    for (int change = 0; change < 2_000_000; change++) {
      script.probe().flag("other").set(change % 2 == 0);
    }
    RunChecker checker = open("r", true);
    time.settle();
    histories.append("r", 1, "a", ByteBuffer.wrap(script.bytes()), 0);

    checker.failed(new TrimmedUnreadException(), time.nanoTime());
    assertThat(checker.health().problem()).contains("retention");
    for (int step = 0; step < 3; step++) {
      time.passWithNoStep(Duration.ofMillis(1_500));
      checker.step(time.nanoTime());
    }

    assertThat(checker.health().behind()).isTrue();
    assertThat(checker.health().problem()).isNull();
  }

  private void start(String run) {
    var watches = List.of(new WatchSpec("w", "up@a", null));
    ledger.real.submit(new Command.StartRun(run, List.of("a"), List.of(), watches, 0)).join();
  }

  private void write(String run, RunChecker... told) {
    ScriptedProbe script = ScriptedProbe.open(run, "a", 1, StampKind.DIRECT);
    script.probe().flag("up").set(true);
    script.probe().flag("other").set(true);
    histories.append(run, 1, "a", ByteBuffer.wrap(script.bytes()), 0);
    Arrays.stream(told).forEach(checker -> checker.historyGrew(1, script.bytes().length, 0));
  }

  private void replaceWatch() {
    ledger.real.submit(new Command.RemoveWatches("r", List.of("w"))).join();
    ledger
        .real
        .submit(new Command.AddWatches("r", List.of(new WatchSpec("w", "other@a", null))))
        .join();
  }

  private void checkAndSave() {
    RunChecker checker = open("r", true);
    time.settle();
    ledger.commitNext();
    time.settleUntil(checker.stop()::isDone);
  }

  private RunChecker open(String run, boolean first) {
    saved =
        new JobSnapshots(
            new JobSnapshots.Config(ledger, histories, root, lenders, time, Runnable::run, true));
    var context = new NodeContext(time, ledger, histories, saved, memory);
    var checker = new RunChecker(Job.whole(run), context);
    checker.runIsNow(ledger.view().run(run), first);
    return checker;
  }
}
