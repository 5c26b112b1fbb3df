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
}
