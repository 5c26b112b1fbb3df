package io.cutwatch.checker;

import static org.assertj.core.api.Assertions.assertThat;

import io.cutwatch.model.CutEntry;
import io.cutwatch.probe.scripted.ScriptedProbe;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Real matches that the records at hand do not show. */
class OpenLimitsTest {
  static final String UNREPORTED =
      "too many separate processes share names to report each combination";

  @Test
  @ExpectedToFail(
      value = "a start between the last sighting and the death reads as a takeover",
      withExceptions = AssertionError.class)
  void anOverlapJustBeforeAKillIsNotRuledOut() {
    var run = new ScriptedRun("up@a AND up@b WHILE ALIVE");
    ScriptedProbe a = run.openLive("a");
    ScriptedProbe b = run.openLive("b");
    a.probe().flag("up").set(true);
    b.setWall(20_000);
    b.probe().flag("up").set(true);
    a.seal(100_000);
    run.finish(List.of(), a, b);
    run.ship(a, b);
    run.settle();
    assertThat(run.detections.size() + run.conclusions.get(0).gaps().size()).isPositive();
  }

  @Test
  @ExpectedToFail(
      value = "a process that nobody has heard from is not waited for",
      withExceptions = AssertionError.class)
  void aCountedCutIsTheSameWhicheverHistoryComesLast() {
    assertThat(countedCut(true)).isEqualTo(countedCut(false));
  }

  @Test
  @ExpectedToFail(
      value = "the slow process may yet start an interval that comes first by the wall clock",
      withExceptions = AssertionError.class)
  void aSlowClockDelaysNoCountedCut() {
    long fiveMinutes = 300_000_000;
    var run = new ScriptedRun("AT LEAST 2 up@*");
    ScriptedProbe slow = run.openLive("slow");
    slow.probe().flag("up");
    ScriptedProbe[] holders = {run.openLive("a"), run.openLive("b")};
    for (ScriptedProbe holder : holders) {
      holder.setWall(fiveMinutes);
      holder.probe().flag("up").set(true);
    }
    for (long passed = 100_000; passed <= 1_000_000; passed += 100_000) {
      run.sight(passed, slow);
      run.sight(fiveMinutes + passed, holders);
    }
    assertThat(run.detections).hasSize(1);
  }

  /**
   * Both rise at the same instant. A run in which b really was five minutes later has these
   * records.
   */
  @Test
  @ExpectedToFail(
      value = "limits on the wall clock go by each process's own clock",
      withExceptions = AssertionError.class)
  void clocksThatDifferHideNoOverlap() {
    var run = new ScriptedRun("up@a AND up@b WITHIN 50ms");
    ScriptedProbe a = run.openLive("a");
    ScriptedProbe fast = run.openLive("b");
    fast.setWall(300_000_000);
    for (boolean up : new boolean[] {true, false}) {
      a.probe().flag("up").set(up);
      fast.probe().flag("up").set(up);
    }

    int gaps = run.conclude(a, fast).gaps().size();

    assertThat(run.detections.size() + gaps).isPositive();
  }

  @Test
  void upTo64CombinationsOfNamesakesAreEachReported() {
    ScriptedRun run = amongNamesakes(8, true);
    assertThat(run.detections).hasSize(64);
    assertThat(run.conclusions.get(0).gaps()).isEmpty();
  }

  @Test
  void theCombinationsThatAreNotReportedAreAGap() {
    assertThat(amongNamesakes(9, true).conclusions.get(0).gaps())
        .singleElement()
        .matches(gap -> gap.lost() && gap.reason().equals(UNREPORTED));
  }

  @Test
  void thereIsNoGapIfNoCombinationMatches() {
    assertThat(amongNamesakes(9, false).conclusions.get(0).gaps()).isEmpty();
  }

  @Test
  @ExpectedToFail(
      value = "past 64 combinations, the choice among namesakes is no part of an instance",
      withExceptions = AssertionError.class)
  void eachFurtherCombinationOfNamesakesIsReportedToo() {
    assertThat(amongNamesakes(9, true).detections).hasSize(81);
  }

  private static ScriptedRun amongNamesakes(int ofEachName, boolean bothUp) {
    var run = new ScriptedRun(16 << 20, "up@a AND up@b");
    ScriptedProbe[] all = new ScriptedProbe[2 * ofEachName];
    for (int i = 0; i < all.length; i++) {
      all[i] = run.open(i % 2 == 0 ? "a" : "b");
      all[i].probe().flag("up").set(bothUp || i % 2 == 0);
    }
    run.conclude(all);
    return run;
  }

  private static List<String> countedCut(boolean secondIsLate) {
    var run = new ScriptedRun("AT LEAST 2 up@*");
    ScriptedProbe[] all = {run.openLive("a"), run.openLive("b"), run.openLive("c")};
    for (int i = 0; i < all.length; i++) {
      all[i].setWall(1 + i);
      all[i].probe().flag("up").set(true);
    }
    if (secondIsLate) {
      run.sight(10, all[0], all[2]);
    }
    run.sight(20, all);
    return run.detections.get(0).cut().stream().map(CutEntry::process).toList();
  }
}
