package io.cutwatch.checker;

import static org.assertj.core.api.Assertions.assertThat;

import io.cutwatch.model.Detection;
import io.cutwatch.probe.scripted.ScriptedProbe;
import java.util.List;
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

  @Test
  void namesakesInEachOthersPlaceHaveOtherBindings() {
    assertThat(betweenNamesakes("up@$p AND busy@$q"))
        .map(found -> found.bindings().get("p"))
        .containsExactlyInAnyOrder("a#000000000001", "a#000000000002");
  }

  @Test
  void soDoesATermThatNamesThem() {
    assertThat(betweenNamesakes("up@$p AND up@$q AND busy@a"))
        .map(found -> List.of(found.bindings(), found.cut()))
        .doesNotHaveDuplicates();
    assertThat(betweenNamesakes("up@$p AND up@$q AND busy@a"))
        .map(found -> found.bindings().get("@a"))
        .containsExactlyInAnyOrder("a#000000000001", "a#000000000002");
  }

  @Test
  void soDoesAVariableThatIsAlsoAKey() {
    assertThat(betweenNamesakes("up[$p]@$p AND busy[$q]@$q"))
        .map(found -> found.bindings().get("@$p"))
        .containsExactlyInAnyOrder("a#000000000001", "a#000000000002");
  }

  private static List<Detection> betweenNamesakes(String condition) {
    var run = new ScriptedRun(condition);
    ScriptedProbe[] both = {run.open("a"), run.open("a")};
    for (ScriptedProbe each : both) {
      each.probe().flag("busy").set(true);
      each.probe().flag("up").set(true);
      each.probe().keyedFlag("busy").set("a", true);
      each.probe().keyedFlag("up").set("a", true);
    }
    run.conclude(both);
    return run.detections;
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
