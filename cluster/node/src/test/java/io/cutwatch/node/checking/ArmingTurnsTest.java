package io.cutwatch.node.checking;

import static org.assertj.core.api.Assertions.assertThat;

import io.cutwatch.checker.Lead;
import io.cutwatch.ledger.Command;
import io.cutwatch.ledger.RecordedDetection;
import io.cutwatch.ledger.RunWatch;
import io.cutwatch.ledger.Verdict;
import io.cutwatch.model.RunFacts.Listed;
import io.cutwatch.model.WatchSpec;
import io.cutwatch.node.histories.ScriptedHistories;
import io.cutwatch.node.peers.Job;
import io.cutwatch.probe.StampKind;
import io.cutwatch.probe.scripted.ScriptedProbe;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junitpioneer.jupiter.ExpectedToFail;

/** A run with no roster has far more ended armings than a node has room for. */
@Timeout(120)
class ArmingTurnsTest {
  private static final int REARMINGS = 200;
  private static final long SPACING_MICROS = 1_000_000;
  private static final List<String> ROSTER = IntStream.range(0, 8).mapToObj(i -> "p" + i).toList();

  private final HeldLedger ledger = new HeldLedger();
  private final ScriptedHistories histories = new ScriptedHistories();
  private final ManualScheduler time = new ManualScheduler();
  private final List<Listed> written = new ArrayList<>();

  /** 256 terms, of which an ended arming takes at least 4. */
  private final MemoryAccount memory = new MemoryAccount(512 << 10);

  @TempDir private Path root;

  @Test
  void historyThatComesLateIsReportedForEveryArmingBeforeTheFinish() {
    RunChecker checker = rearmed("up@$a AND up@$b AND boss@$a AND deputy@$b", null);
    pass(checker, 5);
    assertThat(checker.health().problem()).isNull();

    writeAll(checker, true);
    pass(checker, 20);

    assertThat(armingsThatReported()).containsExactlyElementsOf(everyArming());
  }

  @Test
  void aLateRosterHasEveryArmingCheckedAndConcluded() {
    RunChecker checker = rearmed("ALL up@p*", null);
    writeAll(checker, true);
    finish(checker);

    assertThat(armingsThatReported()).containsExactlyElementsOf(everyArming());
    assertThat(ledger.view().run("r").concluded()).isTrue();
  }

  @Test
  void aWatchThatNeverHeldEndsSo() {
    RunChecker checker = rearmed("ALL up@p*", null);
    writeAll(checker, false);
    finish(checker);

    assertThat(watch().verdict()).as("%s", watch().conclusion()).isEqualTo(Verdict.NEVER_HELD);
  }

  @Test
  void aCheckerThatIsStoppedInMidRoundLosesNothing() {
    RunChecker first = rearmed("up@p0 AND up@p1", null);
    pass(first, 1);
    writeAll(first, true);
    while (watch().detections() < REARMINGS / 2) {
      time.pass(Duration.ofMillis(10));
      if (!ledger.held.isEmpty()) {
        ledger.commitNext();
      }
    }
    var stopped = first.stop();
    time.pass(Duration.ofSeconds(2));
    time.settleUntil(stopped::isDone);
    ledger.held.clear();

    pass(open(), 20);

    assertThat(armingsThatReported()).containsExactlyElementsOf(everyArming());
  }

  @Test
  void underARetentionStatusSaysThatTrimmingWaits() {
    RunChecker checker = rearmed("up@p0 AND up@p1", 60_000L);
    pass(checker, 1);

    assertThat(checker.health().problem()).startsWith("trimming waits for memory");
  }

  @Test
  @ExpectedToFail(
      value = "a base needs all armings at once, and without a roster none is refused",
      withExceptions = AssertionError.class)
  void underARetentionTrimmingGoesOn() {
    RunChecker checker = rearmed("up@$a AND up@$b", 60_000L);
    pass(checker, 1);

    assertThat(checker.health().problem()).isNull();
  }

  @Test
  void anotherRunsWatchesTakeBackWhatWasLent() {
    MemoryAccount.Grant rearmed = memory.newGrant(() -> {});
    MemoryAccount.Grant other = memory.newGrant(() -> {});
    rearmed.borrowTerms(1_000, false);
    assertThat(rearmed.lentTerms()).isEqualTo(128);

    assertThat(other.reserveTerms(200).stream()).containsExactly(0);
    assertThat(rearmed.lentTerms()).isEqualTo(28);

    other.borrowTerms(50, true);
    assertThat(List.of(other.lentTerms(), rearmed.lentTerms())).containsExactly(50L, 3L);
  }

  private RunChecker rearmed(String condition, @Nullable Long retainMillis) {
    var watches = List.of(new WatchSpec("w", condition, null));
    commit(new Command.StartRun("r", null, List.of(), watches, 0, false, retainMillis));
    for (long i = 1; i <= REARMINGS; i++) {
      commit(new Command.RearmWatch("r", "w", i * SPACING_MICROS, i * SPACING_MICROS));
    }
    return open();
  }

  /** Each process raises its flag once under each arming; but the last only if they overlap. */
  private void writeAll(RunChecker checker, boolean overlap) {
    for (int i = 0; i < ROSTER.size(); i++) {
      ScriptedProbe script = ScriptedProbe.open("r", ROSTER.get(i), i + 1, StampKind.DIRECT);
      script.probe().flag("boss").set(i == 0);
      script.probe().flag("deputy").set(i == 1);
      for (long arming = 0; arming <= REARMINGS; arming++) {
        script.setWall(arming * SPACING_MICROS + SPACING_MICROS / 2);
        script.probe().flag("up").set(overlap || i < ROSTER.size() - 1);
        script.probe().flag("up").set(false);
      }
      script.probe().close();
      histories.append("r", i + 1, ROSTER.get(i), ByteBuffer.wrap(script.bytes()), 0);
      checker.historyGrew(i + 1, script.bytes().length, 0);
      written.add(new Listed(i + 1, ROSTER.get(i), script.bytes().length, 0));
    }
  }

  private void finish(RunChecker checker) {
    pass(checker, 1);
    commit(new Command.FinishRun("r", ROSTER, List.of("host"), 1));
    pass(checker, 1);
    commit(new Command.ListHistories("r", "host", written, true));
    pass(checker, 5);
  }

  private void pass(RunChecker checker, int seconds) {
    for (int tick = 0; tick < 20 * seconds; tick++) {
      checker.runIsNow(ledger.view().run("r"), Lead.ALL);
      time.pass(Duration.ofMillis(50));
      while (!ledger.held.isEmpty()) {
        ledger.commitNext();
      }
    }
  }

  private List<Long> armingsThatReported() {
    return ledger.view().detections("r", 0, 1_000).stream()
        .map(RecordedDetection::watchId)
        .sorted()
        .toList();
  }

  private static List<Long> everyArming() {
    return LongStream.rangeClosed(1, REARMINGS + 1).boxed().toList();
  }

  private RunWatch watch() {
    return ledger.view().run("r").watch("w");
  }

  private void commit(Command command) {
    ledger.real.submit(command).join();
  }

  private RunChecker open() {
    var saved =
        new JobSnapshots(
            new JobSnapshots.Config(
                ledger, histories, root, Lenders.NONE, time, Runnable::run, true));
    var context = new NodeContext(time, ledger, histories, saved, memory);
    var checker = new RunChecker(Job.whole("r"), context);
    checker.runIsNow(ledger.view().run("r"), Lead.ALL);
    return checker;
  }
}
