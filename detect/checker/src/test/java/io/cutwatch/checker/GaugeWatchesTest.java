package io.cutwatch.checker;

import static org.assertj.core.api.Assertions.assertThat;

import io.cutwatch.model.Conclusion;
import io.cutwatch.model.CutEntry;
import io.cutwatch.model.Gap;
import io.cutwatch.model.WatchSpec;
import io.cutwatch.probe.scripted.ScriptedProbe;
import io.cutwatch.watch.ConditionParser;
import io.cutwatch.watch.Relation;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class GaugeWatchesTest {
  private final ScriptedRun run = new ScriptedRun();
  private final ScriptedProbe a = run.openLive("a");
  private final ScriptedProbe b = run.openLive("b");

  @ParameterizedTest
  @CsvSource({
    "n@a > n@b + 1, 9223372036854775807, 9223372036854775807, 0",
    "n@a < n@b + 1, 9223372036854775807, 9223372036854775807, 1",
    "n@a < n@b - 1, -9223372036854775808, -9223372036854775808, 0",
    "n@a = n@b + 1, -9223372036854775808, 9223372036854775807, 0",
    "n@a > n@b + 9223372036854775807, 0, -9223372036854775808, 1",
  })
  void arithmeticNeverWraps(String condition, long left, long right, int detections) {
    watch(condition);
    set(a, 1, left);
    set(b, 2, right);

    run.conclude(a, b);
    assertThat(run.detections).hasSize(detections);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void ofTwoMatchesThatNoOtherPrecedesEveryCheckerReportsTheSame(boolean aComesFirst) {
    watch("n@a > n@b");
    set(a, 1, 5);
    set(b, 2, 5);
    run.sight(3, a, b);
    set(b, 10, 4);
    set(a, 20, 6);
    run.sight(30, aComesFirst ? a : b);
    assertThat(run.detections).isEmpty();
    run.sight(30, aComesFirst ? b : a);

    assertThat(run.detections.get(0).cut())
        .extracting(CutEntry::values)
        .containsExactly(Map.of("n", 5L), Map.of("n", 4L));
  }

  @Test
  void oneChangeThatCrossesTwoLimitsIsNeverBetweenThem() {
    watch("n@a > 5 AND NOT n@a > 10");
    set(a, 1, 20);
    set(a, 2, 0);
    set(a, 3, 7);
    set(a, 4, 8);
    set(a, 5, 11);

    run.conclude(a, b);
    CutEntry only = run.detections.get(0).cut().get(0);
    assertThat(List.of(only.interval(), only.from(), only.until())).containsExactly(1L, 3L, 5L);
    assertThat(only.values()).isEqualTo(Map.of("n", 7L));
  }

  @ParameterizedTest
  @ValueSource(strings = {"AT LEAST 2 HOLDS lock[$k]@*", "TWICE lock[$k]@*"})
  void aComparisonCountsBesideHolds(String holds) {
    watch(holds + " AND n@b > 10");
    set(b, 1, 50);
    a.probe().keyedFlag("lock").hold("k");
    a.probe().keyedFlag("lock").hold("k");

    run.conclude(a, b);
    assertThat(run.detections).hasSize(1);
    assertThat(run.detections.get(0).cut()).extracting(CutEntry::values).contains(Map.of("n", 50L));
  }

  @Test
  void aFlagIsNoGauge() {
    watch("n@a > 0");
    a.probe().flag("n").set(true);

    Conclusion conclusion = run.conclude(a, b);
    assertThat(conclusion.gaps())
        .extracting(Gap::reason)
        .containsExactly("no process has declared the gauge n");
    assertThat(conclusion.terms().get(0).suggestion()).isEqualTo("n, as a flag");
  }

  @Test
  void theNearMissShowsTheValuesThatWouldHaveMatched() {
    watch("n@a > n@b");
    set(b, 1, 140);
    set(b, 2, 800);
    ScriptedRun.send(b, a);
    set(a, 3, 141);
    run.sight(4, a, b);

    assertThat(run.explain("w").toString()).contains("n@a = 141", "n@b = 140", "set n to 800");
  }

  /** There are enough feeds for a tree, and enough values for several levels of blocks. */
  @ParameterizedTest
  @ValueSource(strings = {">", "<", "=", "!="})
  void amongManyFeedsJustThoseWithAValueThatWasNotKnownToBeOverAreDetected(String symbol) {
    String condition = "n@a " + symbol + " feed[$f]@b";
    Relation relation = ConditionParser.parse(condition).terms().get(0).comparison().relation();
    watch(condition);
    var random = new Random(1);
    long bad = relation.holds(0, 1, 0) ? 1 : relation.holds(0, -1, 0) ? -1 : 0;
    long good = relation.holds(0, 0, 0) ? 1 : 0;
    Set<String> expected = new HashSet<>();
    for (int round = 0; round < 300; round++) {
      boolean tells = random.nextInt(20) > 0;
      for (int left = random.nextInt(1, 4); left > 0; left--) {
        String feed = "f" + random.nextInt(1 + round / 2);
        for (int flips = random.nextInt(1, 40); flips > 0; flips--) {
          b.probe().keyedGauge("feed").set(feed, bad * random.nextInt(1, 1_000));
          b.probe().keyedGauge("feed").set(feed, good);
        }
        expected.addAll(tells ? List.of() : List.of(feed));
      }
      a.probe().accept(tells ? b.probe().stamp() : null);
      a.probe().gauge("n").set(0);
      a.probe().gauge("n").clear();
      ScriptedRun.send(b, a);
      ScriptedRun.send(a, b);
    }

    run.conclude(a, b);
    assertThat(run.detections)
        .extracting(each -> each.bindings().get("f"))
        .hasSizeGreaterThan(10)
        .containsExactlyInAnyOrderElementsOf(expected);
  }

  private void watch(String condition) {
    run.checker.addWatch(new WatchSpec("w", condition, null));
  }

  private static void set(ScriptedProbe process, long wall, long value) {
    process.setWall(wall);
    process.probe().gauge("n").set(value);
  }
}
