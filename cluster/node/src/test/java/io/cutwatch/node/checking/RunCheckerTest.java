package io.cutwatch.node.checking;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.cutwatch.api.DebuggerException;
import io.cutwatch.api.RunFinish;
import io.cutwatch.api.Timing;
import io.cutwatch.api.Verdict;
import io.cutwatch.checker.Lead;
import io.cutwatch.checker.base.TrimmedUnreadException;
import io.cutwatch.history.Provenance;
import io.cutwatch.ledger.Command;
import io.cutwatch.ledger.RunWatch;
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
import io.cutwatch.node.peers.Job;
import io.cutwatch.node.peers.Peer;
import io.cutwatch.probe.StampKind;
import io.cutwatch.probe.scripted.ScriptedProbe;
import java.io.IOException;
import java.lang.reflect.Proxy;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A job's checker on a made-up clock: when it commits, and what it saves. */
@Timeout(60)
class RunCheckerTest extends RunCheckerFixture {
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
    RunChecker lagging = findBeforeTheNewsOfAJump(List.of(new WatchSpec("w", condition, null)));
    assertThat(ledger.commitNext()).isInstanceOf(Command.RecordDetections.class);

    lagging.runIsNow(ledger.view().run("set"), Lead.ALL);
    for (int second = 0; second < 3; second++) {
      time.pass(Duration.ofSeconds(1));
      commitAll();
    }

    assertThat(ledger.view().run("set").detections()).isEqualTo(count);
    assertThat(lagging.health().problem()).isNull();
  }

  @Test
  void theNewsOfAJumpRestartsNoCheckerAndDelaysNoPlainWatch() {
    RunChecker lagging =
        findBeforeTheNewsOfAJump(
            List.of(
                new WatchSpec("timed", "up@a FOR 20s", null),
                new WatchSpec("plain", "up@a", null)));
    commitAll();

    lagging.runIsNow(ledger.view().run("set"), Lead.ALL);
    time.pass(Duration.ofMillis(20));
    commitAll();

    assertThat(lagging.health().problem()).isNull();
    assertThat(ledger.view().run("set").watches())
        .map(RunWatch::detections)
        .containsExactly(0L, 1L);
  }

  private void commitAll() {
    while (!ledger.held.isEmpty()) {
      ledger.commitNext();
    }
  }

  private RunChecker findBeforeTheNewsOfAJump(List<WatchSpec> watches) {
    ledger
        .real
        .submit(
            new Command.StartRun(
                "set", List.of("a"), List.of(), watches, 0, false, null, 0L, "", null))
        .join();
    RunChecker lagging = open("set", true);
    time.settle();
    var set =
        new ClockSettings(List.of(Sighting.of(2_000_000, 0), Sighting.of(32_001_000, 30_000_000)));
    var account =
        new ClockAccount(
            0, List.of(Provenance.ANY_NAMED_HOST), set, 0, false, null, null, List.of(), false);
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
    return lagging;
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

    var survey = saved.survey(checker.job, new Peer.SurveyTerms(0, Long.MAX_VALUE, 0, 1));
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
}
