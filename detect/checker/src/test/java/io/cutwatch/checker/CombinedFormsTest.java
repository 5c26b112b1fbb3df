package io.cutwatch.checker;

import static org.assertj.core.api.Assertions.assertThat;

import io.cutwatch.model.Clocks;
import io.cutwatch.model.CutEntry;
import io.cutwatch.model.Detection;
import io.cutwatch.model.Gap;
import io.cutwatch.probe.scripted.ScriptedProbe;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Holds, counts and clauses on the wall clock, where two of them meet. */
class CombinedFormsTest {
  private static final long SECOND = 1_000_000;

  @ParameterizedTest
  @ValueSource(strings = {"lock[$k]@$a AND lock[$k]@$b FOR 2s", "AT LEAST 2 lock[$k]@* FOR 2s"})
  void furtherHoldsLateInALifeEndNoInterval(String condition) {
    var run = new ScriptedRun(condition);
    ScriptedProbe a = run.open("a");
    ScriptedProbe b = run.open("b");
    hold(a, 0);
    hold(b, SECOND / 10);
    hold(a, 2 * SECOND);
    hold(a, 2 * SECOND + 1);
    List.of(a, b).forEach(each -> each.setWall(3 * SECOND));

    assertThat(run.conclude(a, b).gaps()).isEmpty();
    assertThat(run.detections)
        .flatMap(Detection::cut)
        .map(CutEntry::endMicros)
        .containsExactly(3 * SECOND, 3 * SECOND);
  }

  @Test
  void aFurtherHoldOfALoneHolderIsNoIntervalOfItsOwn() {
    var run = new ScriptedRun("lock[$k]@$a AND lock[$k]@$b FOR 2s");
    ScriptedProbe a = run.open("a");
    ScriptedProbe b = run.open("b");
    hold(a, 0);
    hold(a, SECOND);
    a.restart();
    hold(a, 5 * SECOND);
    hold(b, 6 * SECOND);
    List.of(a, b).forEach(each -> each.setWall(9 * SECOND));

    assertThat(run.conclude(a, b).gaps()).isEmpty();
    assertThat(run.detections)
        .flatMap(Detection::cut)
        .map(CutEntry::interval)
        .containsExactly(2L, 1L);
  }

  @Test
  void anOutageDoesNotCountFromTheLastHoldOfTheDead() {
    var run = new ScriptedRun("AT LEAST 1 HOLDS lock[1]@* AND ALL NOT primary@* FOR 5s");
    ScriptedProbe a = run.open("a");
    ScriptedProbe b = run.open("b");
    a.probe().flag("primary").set(true);
    hold(a, SECOND);
    List.of(a, b).forEach(each -> each.setWall(10 * SECOND));

    assertThat(run.conclude(a, b).gaps()).isEmpty();
    assertThat(run.detections).isEmpty();
  }

  @Test
  void holdsThatMeetTwoCountsGiveTheEarliestCut() {
    var run = new ScriptedRun("NOT k[0]@a1 AND TWICE k[0]@b* AND TWICE k[0]@*1");
    ScriptedProbe a = run.open("a1");
    ScriptedProbe b = run.open("b1");
    b.setWall(10);
    b.probe().keyedFlag("k").hold(0);
    a.setWall(20);
    a.probe().keyedFlag("k").mark(0);
    b.setWall(50);
    b.probe().keyedFlag("k").hold(0);

    assertThat(run.conclude(a, b).gaps()).isEmpty();
    assertThat(run.detections)
        .flatMap(Detection::cut)
        .map(entry -> entry.processName() + " " + entry.interval())
        .containsOnly("a1 1", "b1 1", "b1 2");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = ';',
      value = {
        "TWICE paid[$x]@* AND $x > 0 AND $x != none; none; 0",
        "AT LEAST 2 HOLDS paid[$x]@* AND $x > 0 AND $x IN 1*; none; 0",
        "TWICE paid[$k,$x]@* AND $x > 0 AND $k != test; test,none; 0",
        "TWICE paid[$k,$x]@* AND $x > 0 AND $k > 5; 3,none; 0",
        "TWICE paid[$k,$x]@* AND $x > 0 AND $k > 5; 7,none; 1",
        "TWICE paid[$x]@* AND $x > 0 AND $x != none; other; 1"
      })
  void aHoldWithNoNumberIsAGapUnlessTheWatchLeavesItOut(String condition, String key, int gaps) {
    var run = new ScriptedRun(condition);
    ScriptedProbe a = run.open("a");
    a.probe().keyedFlag("paid").mark(key);

    assertThat(run.conclude(a).gaps()).hasSize(gaps);
  }

  /** A live watch reports before the other worker opens, so a late one must choose the same. */
  @ParameterizedTest
  @ValueSource(
      strings = {
        "AT LEAST 1 NOT ready@worker-* AND testing@driver",
        "AT MOST 1 ready@worker-* AND testing@driver",
        "AT LEAST 1 NOT ready@worker-*"
      })
  void aCountPassesOverAProcessThatOpenedAfterItsMatch(String condition) {
    var run = new ScriptedRun(condition);
    ScriptedProbe late = run.openLive("worker-1", "host", 5 * SECOND);
    ScriptedProbe early = run.openLive("worker-2");
    ScriptedProbe driver = run.openLive("driver");
    early.probe().flag("ready");
    driver.setWall(SECOND);
    driver.probe().flag("testing").set(true);

    assertThat(run.conclude(late, early, driver).gaps()).isEmpty();
    assertThat(run.detections)
        .flatMap(Detection::cut)
        .map(CutEntry::process)
        .contains("worker-2")
        .doesNotContain("worker-1");
  }

  private static void hold(ScriptedProbe process, long wallMicros) {
    process.setWall(wallMicros);
    process.probe().keyedFlag("lock").hold(1);
  }

  @Test
  void aGaugeWithNoNumberIsNoGapIfTheWatchLeavesItOut() {
    var run = new ScriptedRun("used[$x]@a > limit[$x]@b AND $x > 0 AND $x != none");
    ScriptedProbe a = run.open("a");
    ScriptedProbe b = run.open("b");
    a.probe().keyedGauge("used").set("none", 2);
    b.probe().keyedGauge("limit").set("none", 1);

    assertThat(run.conclude(a, b).gaps()).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "AT LEAST 2 f@* WITHIN 0ms",
        "AT LEAST 2 f@* FOR 1ms",
        "AT LEAST 2 HOLDS f@* WITHIN 0ms"
      })
  void aCountsWorkInABreachGrowsWithItsIntervalsAndNotTheirSquare(String condition) {
    assertThat(effortAfterABreach(condition, 200))
        .isLessThan(6 * effortAfterABreach(condition, 50));
  }

  private static long effortAfterABreach(String condition, int intervals) {
    var run = new ScriptedRun(16 << 20, condition);
    ScriptedProbe a = run.openLive("a", "first");
    ScriptedProbe b = run.openLive("b", "second");
    run.goBy(
        new Clocks(10_000, List.of(new Clocks.Breach(SECOND, 9 * SECOND, "a clock was fast"))));
    long wall = 2 * SECOND;
    for (ScriptedProbe each : List.of(a, b)) {
      for (int change = 0; change < 2 * intervals; change++) {
        each.setWall(wall++);
        each.probe().flag("f").set(change % 2 == 0);
      }
      each.setWall(10 * SECOND);
      each.probe().flag("f").set(true);
      each.setWall(11 * SECOND);
    }

    assertThat(run.conclude(a, b).gaps()).isNotEmpty().allMatch(Gap::blamesClocks);
    assertThat(run.detections)
        .singleElement()
        .satisfies(found -> assertThat(found.afterGaps()).isNotEmpty());
    return run.checker.effort();
  }
}
