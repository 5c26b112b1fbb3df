package io.cutwatch.checker;

import static io.cutwatch.checker.ScriptedRun.send;
import static org.assertj.core.api.Assertions.assertThat;

import io.cutwatch.probe.scripted.ScriptedProbe;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A backlog of four times the length takes about four times the effort. */
class UnevenBacklogTest {
  private static final long MEMORY_BYTES = 16 << 20;

  @ParameterizedTest
  @ValueSource(strings = {"AT LEAST 2 lock@*", "AT LEAST 2 HOLDS lock@*"})
  void aCountsMatchIsNotSoughtAgainAfterEachPartOfTheBacklog(String watch) {
    assertThat(effortBehindASilentProcess(watch, 80_000))
        .isLessThan(5 * effortBehindASilentProcess(watch, 20_000));
  }

  @ParameterizedTest
  @ValueSource(strings = {"AT LEAST 2 lock@*", "AT LEAST 2 HOLDS lock@*"})
  void anEarlierMatchInTheBacklogIsStillTheOneReported(String watch) {
    assertThat(cutOf(behindASilentProcess(watch, 20_000, 19_999)))
        .containsExactly("a10000", "b10000");
  }

  @Test
  void aWatchDoesNotScanWhatFollowsItsLastChange() {
    assertThat(effortOfStages(200)).isLessThan(5 * effortOfStages(50));
  }

  private static long effortBehindASilentProcess(String watch, int turns) {
    ScriptedRun run = behindASilentProcess(watch, turns, 0);
    assertThat(cutOf(run)).containsExactly("a1", "c1");
    return run.checker.effort();
  }

  /** The silent one's start is the first by Lamport time, and the last by the wall clock. */
  private static ScriptedRun behindASilentProcess(String watch, int turns, int unstampedTurn) {
    var run = new ScriptedRun(1L << 30, watch);
    ScriptedProbe a = run.openLive("a");
    ScriptedProbe b = run.openLive("b");
    ScriptedProbe silent = run.openLive("c");
    for (int turn = 1; turn <= turns; turn++) {
      ScriptedProbe holder = turn % 2 == 1 ? a : b;
      holder.setWall(turn);
      holder.probe().flag("lock").set(true);
      holder.probe().flag("lock").set(false);
      if (turn != unstampedTurn) {
        send(holder, holder == a ? b : a);
      }
    }
    silent.setWall(turns + 1);
    silent.probe().flag("lock").set(true);
    run.sight(turns + 2, a, b, silent);
    return run;
  }

  private static Stream<String> cutOf(ScriptedRun run) {
    return run.detections.stream()
        .flatMap(found -> found.cut().stream())
        .map(entry -> entry.process() + entry.interval());
  }

  private static long effortOfStages(int stages) {
    var run =
        new ScriptedRun(
            MEMORY_BYTES,
            IntStream.range(0, stages)
                .mapToObj("s%1$d@$a AND s%1$d@$b"::formatted)
                .toArray(String[]::new));
    ScriptedProbe a = run.openLive("a");
    ScriptedProbe b = run.openLive("b");
    run.sight(0, a, b);
    for (int stage = 0; stage < stages; stage++) {
      for (int change = 0; change < 2_000; change++) {
        a.probe().flag("s" + stage).set(change % 2 == 0);
      }
      b.probe().flag("s" + stage).set(true);
    }

    // The watches fall behind the index, as on a busy node.
    run.hasRoom = watch -> false;
    run.sight(1, a, b);
    run.hasRoom = watch -> true;
    run.settle();

    assertThat(run.detections).hasSize(stages);
    return run.checker.effort();
  }
}
