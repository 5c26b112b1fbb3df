package io.cutwatch.checker;

import static org.assertj.core.api.Assertions.assertThat;

import io.cutwatch.model.Conclusion;
import io.cutwatch.model.RunFacts;
import io.cutwatch.probe.Hold;
import io.cutwatch.probe.KeyedFlag;
import io.cutwatch.probe.Probe;
import io.cutwatch.probe.scripted.ScriptedProbe;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * HOLDS, TWICE and AT MOST in the cases that generated runs do not reach, and their counted work.
 */
class CountedHoldsTest {
  private static final int PROCESSES = 200;
  private static final int KEYS = 50;

  @ParameterizedTest
  @ValueSource(
      strings = {
        "AT LEAST 2 HOLDS lock[$k]@*",
        "AT LEAST 2 HOLDS lock[$k]@* WHILE ALIVE",
        "AT LEAST 2 HOLDS lock[$k]@* WITHIN 1ms",
        "AT LEAST 6 HOLDS permit[$k]@*",
        "TWICE paid[$k]@*",
        "AT MOST 0 copy[$k]@* AND placed[$k]@$a"
      })
  void aCorrectProgramCostsLittleMoreThanUnderThePlainLockWatch(String condition) {
    assertThat(effortOf(condition)).isLessThan(3 * effortOf("lock[$k]@$a AND lock[$k]@$b") / 2);
  }

  /** Without that of the start. */
  private static long effortOf(String condition) {
    var run = new ScriptedRun(64L << 20, condition);
    ScriptedProbe[] all =
        IntStream.range(0, PROCESSES)
            .mapToObj(i -> run.openLive("p" + i))
            .toArray(ScriptedProbe[]::new);
    run.checker.factsChanged(
        new RunFacts(
            1,
            IntStream.range(0, PROCESSES).mapToObj(i -> "p" + i).toList(),
            false,
            List.of(),
            List.of(),
            List.of()));
    var random = new Random(1);
    Probe[] owners = new Probe[KEYS];
    Hold[] permits = new Hold[KEYS];
    for (int key = 0; key < KEYS; key++) {
      owners[key] = all[key].probe();
      permits[key] = owners[key].keyedFlag("permit").hold(key / 5);
      owners[key].keyedFlag("copy").set(key, true);
      owners[key].keyedFlag("placed").set(key, true);
    }
    long before = 0;
    for (int turn = 0; turn < 20_000; turn++) {
      int key = random.nextInt(KEYS);
      ScriptedProbe next = all[random.nextInt(PROCESSES)];
      next.setWall(10L * turn);
      permits[key].close();
      handOver(key, owners[key], next.probe());
      owners[key] = next.probe();
      permits[key] = owners[key].keyedFlag("permit").hold(key / 5);
      owners[key].keyedFlag("paid").mark(turn);
      if (turn % 500 == 499) {
        run.ship(all);
        run.settle();
        before = turn < 2_000 ? run.checker.effort() : before;
      }
    }
    assertThat(run.detections).isEmpty();
    return run.checker.effort() - before;
  }

  private static void handOver(int key, Probe from, Probe to) {
    to.accept(from.stamp());
    to.keyedFlag("lock").mark(key);
    to.keyedFlag("copy").set(key, true);
    from.accept(to.stamp());
    from.keyedFlag("copy").set(key, from.equals(to));
  }

  @ParameterizedTest
  @ValueSource(strings = {"TWICE paid[$k]@*", "AT LEAST 2 HOLDS paid[$k]@*"})
  void aRepeatedSetIsNoSecondHoldEvenIfTheProbeHasForgottenItsKey(String condition) {
    var run = new ScriptedRun(condition);
    ScriptedProbe a = run.open("a");
    KeyedFlag paid = a.probe().keyedFlag("paid");
    IntStream.range(0, 33_000).forEach(key -> paid.set(key, true));
    paid.set(32_999, true);
    a.beginGap();
    a.endGap();
    paid.set(32_998, true);
    a.probe().close();
    assertThat(run.conclude(a).gaps()).hasSize(1);
    assertThat(run.detections).isEmpty();
  }

  @Test
  void holdsThatOverlapAcrossAGapAreFoundAtItsEnd() {
    var run = new ScriptedRun("AT LEAST 2 HOLDS lock@a");
    ScriptedProbe a = run.open("a");
    Hold first = a.probe().flag("lock").hold();
    a.beginGap();
    a.probe().flag("lock").hold();
    a.probe().flag("lock").hold();
    first.close();
    a.endGap();
    a.probe().close();
    run.conclude(a);
    assertThat(run.detections)
        .singleElement()
        .satisfies(found -> assertThat(found.afterGaps()).isNotEmpty());
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void underAtMostTwoProcessesOfOneNameLackTheFlagOnce(boolean anotherGoesDown) {
    var run = new ScriptedRun("AT MOST 1 up@db-* AND testing@driver");
    ScriptedProbe[] all =
        Stream.of("db-1", "db-2", "db-3", "db-3", "driver")
            .map(run::open)
            .toArray(ScriptedProbe[]::new);
    for (int replica = 0; replica < 2; replica++) {
      all[replica].probe().flag("up").set(true);
      all[4].probe().accept(all[replica].probe().stamp());
    }
    all[4].probe().flag("testing").set(true);
    all[0].probe().flag("up").set(!anotherGoesDown);
    Stream.of(all).forEach(each -> each.probe().close());
    assertThat(run.conclude(all).gaps()).isEmpty();
    assertThat(run.detections).hasSize(anotherGoesDown ? 1 : 0);
  }

  @Test
  void theNearMissIsTheLatestHandOver() {
    var run = new ScriptedRun("AT LEAST 2 HOLDS lock[$k]@*");
    ScriptedProbe a = run.open("a");
    ScriptedProbe b = run.open("b");
    a.probe().keyedFlag("lock").mark(7);
    b.probe().accept(a.probe().stamp());
    b.probe().keyedFlag("lock").mark(7);
    b.probe().keyedFlag("lock").mark(7);
    Conclusion conclusion = run.conclude(a, b);
    assertThat(run.explain(conclusion.watch()).excerpt().lanes())
        .map(lane -> lane.interval().terms() + " to " + lane.interval().end().position())
        .containsExactly("[lock[7]@a] to 2", "[lock[7]@b] to 2");
  }
}
