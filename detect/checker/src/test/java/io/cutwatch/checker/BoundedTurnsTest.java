package io.cutwatch.checker;

import static io.cutwatch.checker.ScriptedRun.send;
import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;

import io.cutwatch.model.CutEntry;
import io.cutwatch.model.Detection;
import io.cutwatch.probe.scripted.ScriptedProbe;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Long work is spread over turns, and counted. */
class BoundedTurnsTest {
  @Test
  void numberingALateIntervalHoldsUpNoOtherWatch() {
    String alarm = "alarm@a AND alarm@b";
    var run =
        new ScriptedRun(
            16 << 20, "lock@$x AND lock@$y AND NOT draining@$x AND NOT draining@$y", alarm);
    ScriptedProbe a = run.open("a");
    ScriptedProbe b = run.open("b");
    a.probe().flag("draining");
    for (int turn = 0; turn < 20_000; turn++) {
      ScriptedProbe holder = turn % 2 == 0 ? a : b;
      holder.probe().flag("lock").set(true);
      holder.probe().flag("lock").set(false);
      send(holder, holder == a ? b : a);
    }
    run.ship(a, b);
    run.settle();

    for (String flag : new String[] {"lock", "alarm"}) {
      a.probe().flag(flag).set(true);
      b.probe().flag(flag).set(true);
      run.ship(a, b);
      run.checker.step(0);
    }
    run.settle();

    assertThat(run.detections).hasSize(2);
    assertThat(run.detections.get(0).watch()).isEqualTo(alarm);
    assertThat(run.detections.get(1).cut())
        .map(CutEntry::interval)
        .containsExactly(10_001L, 10_001L);
  }

  @Test
  void termsThatAlternateHoldUpNoOtherWatch() {
    assertThat(detectionsAfterAlternating("x@$p AND y@$p AND z@b"))
        .containsExactly("alarm@a AND alarm@b", "x@$p AND y@$p AND z@b");
  }

  @Test
  void termsThatAlternateBesideACountAreSearchedInTurns() {
    var run = new ScriptedRun(16 << 20, "x@a AND y@a AND AT LEAST 1 z@b*");
    ScriptedProbe a = run.open("a");
    ScriptedProbe b = run.open("b");
    alternate(run, a, b);
    long before = run.checker.effort();

    b.probe().flag("z").set(true);
    run.ship(b);
    long longestTurn = 0;
    for (int turn = 0; turn < 1_000; turn++) {
      long spent = run.checker.effort();
      run.checker.step(0);
      longestTurn = Math.max(longestTurn, run.checker.effort() - spent);
    }

    assertThat(run.checker.effort() - before)
        .as("effort, which alone ends a turn")
        .isGreaterThan(20_000)
        .isGreaterThan(10 * longestTurn);
    run.conclude(a, b);
    assertThat(run.detections.get(0).cut()).map(CutEntry::interval).containsExactly(1L, 1L);
  }

  private static void alternate(ScriptedRun run, ScriptedProbe a, ScriptedProbe b) {
    for (int turn = 0; turn < 20_000; turn++) {
      a.probe().flag(turn % 2 == 0 ? "x" : "y").set(true);
      a.probe().flag(turn % 2 == 0 ? "x" : "y").set(false);
    }
    a.probe().flag("x").set(true);
    a.probe().flag("y").set(true);
    b.probe().flag("z");
    run.ship(a, b);
    run.settle();
  }

  /** The watches of the detections, in their order. */
  private static List<String> detectionsAfterAlternating(String watch) {
    var run = new ScriptedRun(16 << 20, watch, "alarm@a AND alarm@b");
    ScriptedProbe a = run.open("a");
    ScriptedProbe b = run.open("b");
    alternate(run, a, b);

    b.probe().flag("z").set(true);
    run.ship(b);
    run.checker.step(0);
    a.probe().flag("alarm").set(true);
    b.probe().flag("alarm").set(true);
    run.ship(a, b);
    run.settle();
    return run.detections.stream().map(Detection::watch).toList();
  }

  @Test
  void theWorkOfCountingLiteralKeysGrowsWithTheirNumberAndNotItsSquare() {
    int terms = 3_000;
    var run =
        new ScriptedRun(
            16 << 20,
            IntStream.range(0, terms).mapToObj(i -> "f" + i + "[1]@$p").collect(joining(" AND ")));
    ScriptedProbe a = run.open("a");
    IntStream.range(0, terms).forEach(i -> a.probe().keyedFlag("f" + i).set(1, true));
    run.ship(a);
    run.settle();

    assertThat(run.checker.effort()).isLessThan(1_000L * terms);
  }

  @Test
  void theWorkOfALongWatchGrowsWithItsTermsAndNotTheirSquare() {
    int terms = 3_000;
    var run =
        new ScriptedRun(
            16 << 20,
            IntStream.range(0, terms).mapToObj(i -> "f" + i + "@$p").collect(joining(" AND ")));
    ScriptedProbe a = run.open("a");
    IntStream.range(0, terms).forEach(i -> a.probe().flag("f" + i).set(true));

    run.conclude(a);

    assertThat(run.detections).hasSize(1);
    assertThat(run.checker.effort()).isLessThan(1_000L * terms);
  }
}
