package io.cutwatch.checker;

import static org.assertj.core.api.Assertions.assertThat;

import io.cutwatch.model.CutEntry;
import io.cutwatch.probe.scripted.ScriptedProbe;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.FieldSource;

/** A forked child has no state before its birth, which follows all that its parent had heard. */
class ForkedChildTest {
  static final String[] CONDITIONS = {
    "migrating@a AND NOT paused@b",
    "migrating@$p AND NOT paused@b",
    "moving[$k]@a AND NOT frozen[$k]@b",
    "migrating@a AND ALL NOT paused@b*",
  };

  private ScriptedRun run;
  private ScriptedProbe a;
  private ScriptedProbe parent;

  @ParameterizedTest
  @FieldSource("CONDITIONS")
  void itMatchesNothingThatEndedBeforeTheFork(String condition) {
    pauseTheParentAndMigrate(condition);
    migrate(false);
    ScriptedRun.send(a, parent);
    ScriptedProbe child = run.fork("b", parent);

    assertThat(run.conclude(a, parent, child).gaps()).isEmpty();
    assertThat(run.detections).isEmpty();
  }

  @ParameterizedTest
  @FieldSource("CONDITIONS")
  void itsFirstIntervalStartsAtItsBirth(String condition) {
    pauseTheParentAndMigrate(condition.replace("ALL ", "").replace("*", ""));
    ScriptedRun.send(a, parent);
    ScriptedProbe child = run.fork("b", parent);

    assertThat(run.conclude(a, parent, child).gaps()).isEmpty();
    assertThat(run.detections).hasSize(1);
    assertThat(run.detections.get(0).cut())
        .filteredOn(entry -> entry.process().startsWith("b"))
        .singleElement()
        .returns(1L, CutEntry::interval)
        .returns(1L, CutEntry::from);
  }

  @ParameterizedTest
  @FieldSource("CONDITIONS")
  void theRestartThatEndsItsIntervalsStartsNone(String condition) {
    pauseTheParentAndMigrate(condition);
    migrate(false);
    ScriptedRun.send(a, parent);
    ScriptedProbe child = run.fork("b", parent);
    child.seal();
    child.restartAfter(null);
    ScriptedRun.send(child, a);
    migrate(true);

    assertThat(run.conclude(a, parent, child).gaps()).isEmpty();
    assertThat(run.detections).isEmpty();
  }

  @ParameterizedTest
  @FieldSource("CONDITIONS")
  void aLifeThatAnotherForkBeginsMatchesOnlyWhatCameAfterThatFork(String condition) {
    for (boolean migratesAgain : new boolean[] {false, true}) {
      pauseTheParentAndMigrate(condition);
      migrate(false);
      ScriptedRun.send(a, parent);
      ScriptedProbe child = run.fork("b", parent);
      child.seal();
      child.restartAfter(null); // Only so that a can hear of the first life's end.
      ScriptedRun.send(child, a);
      migrate(true);
      migrate(false);
      ScriptedRun.send(a, parent);
      child.restartAfter(parent.probe().stamp());
      migrate(migratesAgain);

      assertThat(run.conclude(a, parent, child).gaps()).isEmpty();
      assertThat(run.detections).hasSize(migratesAgain ? 1 : 0);
    }
  }

  @ParameterizedTest
  @FieldSource("CONDITIONS")
  void aDaemonsRestartMatchesNothingThatTheDaemonHadSeenEnd(String condition) {
    pauseTheParentAndMigrate(condition);
    migrate(false);
    ScriptedProbe daemon = run.fork("daemon", parent);
    parent.seal();
    ScriptedRun.send(a, daemon);
    parent.restartAfter(daemon.probe().stamp());

    assertThat(run.conclude(a, parent, daemon).gaps()).isEmpty();
    assertThat(run.detections).isEmpty();
  }

  private void pauseTheParentAndMigrate(String condition) {
    run = new ScriptedRun(condition);
    a = run.open("a");
    parent = run.open("b");
    parent.probe().flag("paused").set(true);
    parent.probe().keyedFlag("frozen").set(1, true);
    ScriptedRun.send(parent, a);
    migrate(true);
  }

  private void migrate(boolean value) {
    a.probe().flag("migrating").set(value);
    a.probe().keyedFlag("moving").set(1, value);
  }
}
