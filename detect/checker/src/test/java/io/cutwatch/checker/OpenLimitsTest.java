package io.cutwatch.checker;

import static org.assertj.core.api.Assertions.assertThat;

import io.cutwatch.probe.scripted.ScriptedProbe;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Real matches that the records at hand do not show. */
class OpenLimitsTest {
  static final String UNREPORTED =
      "too many separate processes share names to report each combination";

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
}
