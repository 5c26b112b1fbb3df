package io.cutwatch.checker;

import static org.assertj.core.api.Assertions.assertThat;

import io.cutwatch.model.WatchSpec;
import io.cutwatch.probe.scripted.ScriptedProbe;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class MirroredGaugesTest {
  private final ScriptedRun run = new ScriptedRun();
  private final ScriptedProbe a = run.openLive("a");
  private final ScriptedProbe b = run.openLive("b");

  @ParameterizedTest
  @CsvSource({
    "term@$p = term@$q, a",
    "term@$p = term@$q AND leader@$p AND leader@$q, a",
    "sum[$k]@$p != sum[$k]@$q, a",
    "sum[$x]@$p != sum[$y]@$q, a",
    "term@$p = term@$q AND $p IN b*, b",
    "term@$p = term@$q AND leader@$p, a b",
    "term@$p != term@$q + 1, a b",
    "term@$p >= term@$q, a b",
    "term@$p != sum[1]@$q, a b",
  })
  void bindingsThatOnlySwapTheSidesAreOneInstance(String condition, String lefts) {
    run.checker.addWatch(new WatchSpec("w", condition, null));
    long sum = 100;
    for (ScriptedProbe process : List.of(a, b)) {
      process.probe().gauge("term").set(4);
      process.probe().keyedGauge("sum").set(1, sum++);
      process.probe().flag("leader").set(true);
    }

    run.conclude(a, b);
    assertThat(run.detections)
        .extracting(each -> each.bindings().get("p"))
        .containsExactlyInAnyOrder(lefts.split(" "));
  }

  /** Each expected detection is the values of its variables, in the order of their first use. */
  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          g[$x,$y]@a = g[$y,$x]@a | 12
          g[$x,$y]@$p = g[$y,$x]@$p | 12a 12b
          g[$x,$y]@a != g[$y,$x]@a | 13
          g[$x,$y]@a >= g[$y,$x]@a | 12 21 31
          g[$x,$y]@a != g[$y,$x]@a + 5 | 12 21 13 31
          g[$x,$y]@a = g[$y,$x]@a AND $x > $y | 21
          g[$x,$y]@a = g[$y,$x]@a AND g[$x]@a > 0 | 12 21
          g[$x,$y]@a = g[$y,$x]@a AND g[$x]@b > 0 AND g[$y]@b > 0 | 12
          h[$x]@a > 0 AND h[$y]@a > 0 AND $x != $y AND NOT g[$x,$y]@b != g[$y,$x]@b | 12
          up[$x]@a AND up[$y]@a AND $x != $y AND NOT g[$x,$y]@b = g[$y,$x]@b | 1,22,1
          g[$x,$y]@a = g[$y,$x]@a AND AT LEAST 2 up@* | 12
          g[$x,$y]@a = g[$y,$x]@a AND TWICE up[$x,$y]@* AND TWICE up[$y,$x]@* | 12
          g[$x,$y]@a = g[$y,$x]@a AND g[$y]@$p = g[$x]@$q | 12ab 12ba
          g[$x,1]@a = g[1,$x]@a AND g[1,$y]@a = g[$y,1]@a | 22
          g@$p = h@$p AND h@$q = g@$q | ab
          g@$p < h@$p + 1 AND h@$q > g@$q - 1 | ab
          g@$p < h@$p + 1 AND h@$q < g@$q + 1 | ab ba
          g[$x]@a = h[$x]@a AND h[$y]@a = g[$y]@a | 11 12 22
          g[$k]@$p = h[$k]@$p AND g[1]@$q = h[1]@$q | 1ab 2ab 2ba
          g@a = h@a AND g@b = h@b AND h@$p = g@$p | a
          g@a = h@a AND g@b = h@b AND h@$p = g@$p AND AT LEAST 1 up@* | a
          """)
  void soAreThoseThatOnlyRespellAComparisonWithinAProcess(String condition, String expected) {
    run.checker.addWatch(new WatchSpec("w", condition, null));
    for (ScriptedProbe process : List.of(a, b)) {
      for (String gauge : List.of("g", "h")) {
        process.probe().gauge(gauge).set(4);
        List.of("2", "1").forEach(key -> process.probe().keyedGauge(gauge).set(key, 4));
      }
      List.of("2,1", "1,2", "1,3").forEach(key -> process.probe().keyedGauge("g").set(key, 4));
      process.probe().keyedGauge("g").set("3,1", 5);
      process.probe().flag("up").set(true);
      process.probe().keyedFlag("up").set("1,2", true);
      process.probe().keyedFlag("up").set("2,1", true);
    }

    run.conclude(a, b);
    assertThat(run.detections)
        .extracting(each -> String.join("", each.bindings().values()))
        .as(condition)
        .containsExactlyInAnyOrder(expected.split(" "));
  }
}
