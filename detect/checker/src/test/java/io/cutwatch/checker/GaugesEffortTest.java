package io.cutwatch.checker;

import static org.assertj.core.api.Assertions.assertThat;

import io.cutwatch.model.Clocks;
import io.cutwatch.probe.Probe;
import io.cutwatch.probe.scripted.ScriptedProbe;
import java.util.Arrays;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Watches on gauges try no pairs of values, though no value comes twice. */
class GaugesEffortTest {
  private static final int TURNS = 8_000;
  private static final int ROUND = 200;
  private static final int FEEDS = 400;

  /** Half as much again as a change of a lock whose hand-overs often need a search. */
  private static final double MOST_FOR_A_CHANGE = 83;

  private static final String PASSED = "safepoint@pd > checkpoint[$f]@$c";

  /** The last column says how many changes of each turn the watch reads. */
  @ParameterizedTest
  @CsvSource(
      delimiter = ';',
      value = {
        PASSED + "; 2",
        PASSED + " + 1 AND NOT paused@$c WHILE ALIVE; 2",
        PASSED + " AND lock[$f]@$c; 4",
        "checkpoint[$f]@$c < safepoint@$p; 2",
        "safepoint@pd = checkpoint[$f]@$c + 1; 2",
        "nonce[$f]@$a = nonce[$f]@$b; 2",
        "checkpoint[$f]@$c < 0; 1",
        "AT LEAST 2 checkpoint[$f]@* < 0; 1",
        "checkpoint[$f]@$c > received@$c; 2",
        "checkpoint[$f]@$c > nonce[$f]@$c; 2",
      })
  void aChangeCostsLittleMoreThanOneOfALock(String condition, int changes) {
    assertThat(effort(condition, true, TURNS, 0) / changes).isLessThan(MOST_FOR_A_CHANGE * TURNS);
  }

  /** With no message, each value could have stood beside every other. */
  @ParameterizedTest
  @CsvSource(
      delimiter = ';',
      value = {
        "nonce[$f]@$a = nonce[$f]@$b; false; 0",
        "safepoint@pd > received@$c + 1000000; false; 0",
        "safepoint@pd < received@$c AND NOT testing@pd; false; 0",
        "safepoint@pd < received@$c AND paused@pd; true; 0",
        "safepoint@pd < received@$c FOR 1s; false; 0",
        "safepoint@pd < received@$c; true; 8",
        PASSED + "; false; " + FEEDS,
      })
  void theCostGrowsNoFasterThanTheRun(String condition, boolean stamped, int detections) {
    assertThat(effort(condition, stamped, TURNS, detections))
        .isLessThan(4.6 * effort(condition, stamped, TURNS / 4, detections));
  }

  /** The feeds advance in turn, and the collector follows the slowest as closely as it may. */
  private static double effort(String condition, boolean stamped, int turns, int detections) {
    var run = new ScriptedRun(64 << 20, condition);
    var random = new Random(1);
    ScriptedProbe[] all =
        IntStream.range(0, 9)
            .mapToObj(i -> run.openLive(i == 0 ? "pd" : "c" + i))
            .toArray(ScriptedProbe[]::new);
    Probe collector = all[0].probe();
    collector.flag("paused");
    collector.flag("testing").set(true);
    all[0].probe().gauge("safepoint");
    run.goBy(Clocks.EXACT);
    for (int turn = 1; turn <= turns; turn++) {
      long now = 10L * turn;
      int feed = turn % FEEDS;
      Arrays.stream(all).forEach(each -> each.setWall(now));
      Probe client = all[1 + feed % 8].probe();
      client.accept(stamped ? collector.stamp() : null);
      client.keyedFlag("lock").set(turn % (FEEDS - 1), true);
      client.gauge("received").set(2L * turn);
      client.keyedGauge("nonce").set(feed, random.nextLong(1L << 32, Long.MAX_VALUE));
      client.keyedGauge("checkpoint").set(feed, 2L * turn);
      client.keyedFlag("lock").set(turn % (FEEDS - 1), false);
      collector.accept(stamped ? client.stamp() : null);
      collector.keyedGauge("nonce").set(feed, random.nextLong(1L << 32, Long.MAX_VALUE));
      collector.gauge("safepoint").set(2L * (turn + 1 - FEEDS));
      if (turn % ROUND == 0) {
        run.sight(now + 1, all);
      }
    }
    assertThat(run.detections).hasSize(detections);
    return run.checker.effort();
  }
}
