package io.cutwatch.junit;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.junit.jupiter.api.Assumptions.assumeTrue;
import static org.junit.platform.engine.discovery.DiscoverySelectors.selectMethod;

import io.cutwatch.api.Verdict;
import io.cutwatch.model.BadInputException;
import io.cutwatch.model.WatchSpec;
import io.cutwatch.probe.Probe;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Disabled;
import org.junit.jupiter.api.Nested;
import org.junit.jupiter.api.Test;
import org.junit.platform.engine.TestExecutionResult;
import org.junit.platform.testkit.engine.EngineTestKit;

class CutwatchExtensionTest {
  private static final String SPLIT_BRAIN = "leader@a AND leader@b";

  @Test
  @Watch(name = "split-brain", condition = SPLIT_BRAIN)
  @Watch(name = "led", condition = "leader@b", expect = Verdict.DETECTED)
  void passesWhenEachWatchEndsAsExpected(@ProbeFor("a") Probe a, @ProbeFor("b") Probe b) {
    handOver(a, b);
  }

  @Test
  @Watch(name = "split-brain", condition = SPLIT_BRAIN)
  void aRestartEndsWhatItsPredecessorHeld(TestRun run) {
    run.probe("a").flag("leader").set(true);
    run.probe("b").accept(run.restart("a").stamp());
    run.probe("b").flag("leader").set(true);
  }

  @Test
  @Watch(name = "clash", condition = "leader@a AND lock[$k]@b", expect = Verdict.DETECTED)
  void theReportKnowsThatAnIdleHolderOverlapped(TestRun run) throws InterruptedException {
    run.probe("a").flag("leader").set(true);
    for (int key = 0; key < 10; key++) {
      run.probe("b").keyedFlag("lock").set(key, true);
      Thread.sleep(30); // Most are then detected before a is next seen alive.
    }
    assertThat(run.finish().watches().get(0).detections())
        .hasSize(10)
        .allMatch(found -> Boolean.TRUE.equals(found.detection().overlappedOnWallClock()));
  }

  @Test
  @Watch(name = "split-brain", condition = SPLIT_BRAIN)
  void aTestMayLeaveItsThreadInterrupted(TestRun run) {
    Thread.currentThread().interrupt();
    run.probe("a");
    handOver(run.restart("a"), run.probe("b"));
    assertThat(Thread.currentThread().isInterrupted()).isTrue();
  }

  @Test
  @Watch(name = "at-once", condition = SPLIT_BRAIN + " WITHIN 0ms")
  void turnsThatOneThreadTakesNeverOverlapInRealTime(
      @ProbeFor("a") Probe a, @ProbeFor("b") Probe b) {
    var flags = List.of(a.flag("leader"), b.flag("leader"));
    assertThat(a.flag("leader")).isEqualTo(flags.get(0)).isNotEqualTo(flags.get(1));
    for (int turn = 0; turn < 20_000; turn++) {
      flags.get(turn % 2).set(true);
      flags.get(turn % 2).set(false);
    }
  }

  @Test
  void aRunThatNoProbeJoinedIsIncompleteAndSaysWhy() {
    try (TestRun run = TestRun.start(List.of(new WatchSpec("two", "up@$a AND up@$b", null)))) {
      assertThat(run.finish().verdict()).isEqualTo(Verdict.INCOMPLETE);
      assertThat(run.explain()).contains("No probe joined this run");
    }
  }

  @Nested
  @Watch(name = "split-brain", condition = SPLIT_BRAIN)
  class OnAClass {
    private Probe early;

    @BeforeEach
    void takeAProbe(@ProbeFor("a") Probe a) {
      early = a;
    }

    @Nested
    class Inside {
      @Test
      @Watch(name = "led", condition = "leader@a", expect = Verdict.DETECTED)
      void theTestSharesItsRunWithTheSetUpAndInheritsTheWatch(TestRun run) {
        assertThat(run.probe("a")).isSameAs(early);
        handOver(early, run.probe("b"));
        assertThat(run.finish().watches()).hasSize(2);
      }
    }
  }

  @Test
  void theIntendedVersionIsTested() {
    assertThat(Test.class.getPackage().getImplementationVersion())
        .isEqualTo(System.getProperty("library.version"));
  }

  @Test
  void aDetectionFailsTheTestWithTheReport() {
    assertThat(failureOf("overlaps"))
        .isInstanceOf(AssertionError.class)
        .hasMessageStartingWith("watch split-brain: detected, expected never-held")
        .hasMessageContainingAll("won term 7", "won term 8");
  }

  @Test
  void anIncompleteVerdictFailsTheTestAndNamesTheGap() {
    assertThat(failureOf("awaitsAnAbsentProcess"))
        .hasMessageStartingWith("watch split-brain: incomplete")
        .hasMessageContaining("absentee");
  }

  @Test
  void aDetectionIsAddedToTheTestsOwnFailure() {
    Throwable failure = failureOf("overlapsAndThrows");
    assertThat(failure).hasMessage("its own failure");
    assertThat(failure.getSuppressed()[0]).hasMessageContaining("split-brain: detected");
  }

  @Test
  void aWatchThatDoesNotParseNamesItsPlace() {
    assertThat(failureOf("usesOr"))
        .isInstanceOf(BadInputException.class)
        .hasMessageContainingAll("usesOr", "OR");
  }

  @Test
  void aWatchOnAProcessWithNoProbeIsRefused() {
    assertThat(failureOf("opensOneProbe"))
        .isInstanceOf(BadInputException.class)
        .hasMessageContaining("roster");
  }

  @Test
  void aSkippedTestIsNotJudged() {
    assertThat(resultOf("isSkipped").getStatus()).isEqualTo(TestExecutionResult.Status.ABORTED);
  }

  @Test
  void aRunTakesNoProcessAfterItsFinishAndLeavesNoFiles() {
    Path spool;
    try (TestRun run = TestRun.start(List.of(new WatchSpec("led", "leader@a", null)))) {
      run.probe("a").flag("leader");
      spool = Path.of(run.environment().get("CUTWATCH_SPOOL"));
      assertThat(spool).exists();
      assertThat(run.finish().verdict()).isEqualTo(Verdict.NEVER_HELD);
      assertThatThrownBy(() -> run.probe("late")).isInstanceOf(IllegalStateException.class);
    }
    assertThat(spool.getParent()).doesNotExist();
  }

  private static void handOver(Probe from, Probe to) {
    from.flag("leader").set(true);
    from.flag("leader").set(false);
    to.accept(from.stamp());
    to.flag("leader").set(true);
  }

  private static Throwable failureOf(String method) {
    return resultOf(method).getThrowable().orElseThrow();
  }

  private static TestExecutionResult resultOf(String method) {
    return EngineTestKit.engine("junit-jupiter")
        .configurationParameter("junit.jupiter.conditions.deactivate", "*DisabledCondition")
        .selectors(selectMethod(Unhappy.class, method, TestRun.class.getName()))
        .execute()
        .testEvents()
        .finished()
        .list()
        .get(0)
        .getRequiredPayload(TestExecutionResult.class);
  }

  @Disabled("These are meant to fail. The tests above run them.")
  @Watch(name = "split-brain", condition = SPLIT_BRAIN)
  static class Unhappy {
    @Test
    void overlaps(TestRun run) {
      run.probe("a").flag("leader").set(true, "won term 7");
      run.probe("b").flag("leader").set(true, "won term 8");
    }

    @Test
    void overlapsAndThrows(TestRun run) {
      overlaps(run);
      throw new IllegalStateException("its own failure");
    }

    @Test
    void awaitsAnAbsentProcess(TestRun run) {
      handOver(run.probe("a"), run.probe("b"));
      run.environment("absentee");
    }

    @Test
    @Watch(name = "either", condition = "leader@a OR leader@b")
    void usesOr(TestRun run) {}

    @Test
    void opensOneProbe(TestRun run) {
      run.probe("a").flag("leader");
    }

    @Test
    void isSkipped(TestRun run) {
      overlaps(run);
      assumeTrue(false);
    }
  }
}
