package io.cutwatch.checker;

import static io.cutwatch.checker.ScriptedRun.send;
import static org.assertj.core.api.Assertions.assertThat;

import io.cutwatch.model.CutEntry;
import io.cutwatch.model.Detection;
import io.cutwatch.probe.scripted.ScriptedProbe;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** What grows with flags, watches or waiting intervals stays within the checker's memory. */
class BoundedHeapTest {
  private static final long MEMORY_BYTES = 16 << 20;
  private static final long ALLOWANCE_BYTES = MEMORY_BYTES / 16;

  private long mostLeased;

  @Test
  void flagsThatAreBusyInTurnShareTheLogsAndFreeThem() {
    String[] watches =
        IntStream.range(0, 12)
            .mapToObj("s%1$d[$k]@$a AND s%1$d[$k]@$b"::formatted)
            .toArray(String[]::new);
    var run = new ScriptedRun(MEMORY_BYTES, watches);
    ScriptedProbe a = run.open("a");
    ScriptedProbe b = run.open("b");
    for (int stage = 0; stage < watches.length; stage++) {
      a.probe().keyedFlag("s" + stage);
    }
    catchUp(run, a, b);

    for (int stage = 0; stage < watches.length; stage++) {
      hold(a, "s" + stage, 10_000);
      b.probe().keyedFlag("s" + stage).set(7, true);
      catchUp(run, a, b);
    }

    assertThat(run.detections).hasSize(watches.length);
    assertThat(mostLeased).isPositive().isLessThanOrEqualTo(2 * ALLOWANCE_BYTES);
    List.of(watches).forEach(run.checker::removeWatch);
    assertThat(run.checker.leasedBytes()).isZero();
  }

  @Test
  void watchesKeepNoChangesThatTheyHaveMatched() {
    String[] watches =
        IntStream.range(0, 100)
            .mapToObj("lock[$k]@$a AND lock[$k]@$b%d"::formatted)
            .toArray(String[]::new);
    var run = new ScriptedRun(MEMORY_BYTES, watches);
    ScriptedProbe a = run.open("a");
    hold(a, "lock", 1);
    catchUp(run, a);

    hold(a, "lock", 1_000);
    catchUp(run, a);

    assertThat(mostLeased).isLessThanOrEqualTo(2 * ALLOWANCE_BYTES);
    assertThat(run.checker.leasedBytes()).as("the logs alone").isLessThan(ALLOWANCE_BYTES * 3 / 4);
  }

  @ParameterizedTest
  @CsvSource({"AT LEAST 2 lock@*, false, a1 c1", "AT LEAST 3 lock@*, true, a10001 b10001 c1"})
  void intervalsBehindASilentProcessWaitOnDisk(String watch, boolean overlap, String expected) {
    var run = new ScriptedRun(MEMORY_BYTES, watch);
    ScriptedProbe a = run.open("a");
    ScriptedProbe b = run.open("b");
    ScriptedProbe c = run.open("c");
    for (int turn = 0; turn < 20_000; turn++) {
      ScriptedProbe holder = turn % 2 == 0 ? a : b;
      holder.probe().flag("lock").set(true);
      holder.probe().flag("lock").set(false);
      send(holder, holder == a ? b : a);
    }
    a.probe().flag("lock").set(overlap);
    b.probe().flag("lock").set(overlap);
    // Its own clock alone puts its start after all of theirs.
    hold(c, "other", 100_000);
    c.probe().flag("lock").set(true);
    run.finish(List.of(), a, b, c);

    catchUp(run, a, b, c);

    assertThat(run.detections).map(BoundedHeapTest::cutOf).containsExactly(expected);
    assertThat(mostLeased).isLessThanOrEqualTo(3 * ALLOWANCE_BYTES);
  }

  private static String cutOf(Detection found) {
    return String.join(
        " ", found.cut().stream().map((CutEntry e) -> e.process() + e.interval()).toList());
  }

  private static void hold(ScriptedProbe process, String flag, int times) {
    for (int key = 0; key < times; key++) {
      process.probe().keyedFlag(flag).set(key % 64, true);
      process.probe().keyedFlag(flag).set(key % 64, false);
    }
  }

  private void catchUp(ScriptedRun run, ScriptedProbe... probes) {
    run.ship(probes);
    while (run.checker.step(0)) {
      mostLeased = Math.max(mostLeased, run.checker.leasedBytes());
    }
    run.settle();
    mostLeased = Math.max(mostLeased, run.checker.leasedBytes());
  }
}
