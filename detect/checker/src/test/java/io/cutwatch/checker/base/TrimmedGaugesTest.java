package io.cutwatch.checker.base;

import static org.assertj.core.api.Assertions.assertThat;

import io.cutwatch.model.CutEntry;
import io.cutwatch.model.Detection;
import io.cutwatch.model.WatchSpec;
import io.cutwatch.probe.scripted.ScriptedProbe;
import org.junit.jupiter.api.Test;

class TrimmedGaugesTest extends ScriptedBases {
  @Test
  void aValueThatEndsTwoComparisonsStartsOneInterval() {
    ScriptedProbe a = open("a");
    ScriptedProbe b = open("b");
    add(
        new WatchSpec(
            "w", "NOT used[$x]@a > cap@a AND NOT used[$y]@a > cap@a AND pair[$x,$y]@b", null));
    a.probe().keyedGauge("used").set(1, 5);
    a.probe().keyedGauge("used").set(2, 5);
    a.probe().gauge("cap").set(0);
    a.probe().gauge("cap").set(9);
    a.probe().gauge("cap").set(0);
    b.probe().keyedFlag("pair");
    b.probe().accept(a.probe().stamp());
    blink(b, "busy", 1);
    a.probe().accept(b.probe().stamp());
    blink(a, "busy", 1);
    trim();
    a.probe().gauge("cap").set(9);
    b.probe().keyedFlag("pair").set("1,2", true);
    finish();

    assertThat(detections).flatMap(Detection::cut).map(CutEntry::interval).containsExactly(3L, 1L);
  }
}
