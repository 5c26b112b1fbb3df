package io.cutwatch.checker;

import static io.cutwatch.checker.ScriptedRun.send;
import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;

import io.cutwatch.model.CutEntry;
import io.cutwatch.probe.internal.ScriptedProbe;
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
