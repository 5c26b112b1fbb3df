package io.cutwatch.checker;

import static org.assertj.core.api.Assertions.assertThat;

import io.cutwatch.model.Clocks;
import io.cutwatch.model.Detection;
import io.cutwatch.model.Gap;
import io.cutwatch.probe.scripted.ScriptedProbe;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** What becomes of a real match whose proof a bug has spoilt. */
class FlawedProofsTest {
  private final AtomicBoolean buggy = new AtomicBoolean(true);

  @ParameterizedTest
  @ValueSource(
      strings = {
        "busy[k]@a AND busy[k]@b",
        "busy[$k]@$x AND busy[$k]@$y",
        "ALL busy[$k]@*",
        "AT LEAST 2 busy[$k]@*",
        "AT LEAST 2 HOLDS busy[$k]@*",
        "level@$x > level@$y"
      })
  void aMatchThatFailsTheCheckIsWorkedOutAgain(String condition) {
    var run = new ScriptedRun(condition);
    run.fits = this::spoil;
    ScriptedProbe a = run.openLive("a");
    ScriptedProbe b = run.openLive("b");
    run.goBy(Clocks.EXACT);
    for (ScriptedProbe each : new ScriptedProbe[] {a, b}) {
      each.probe().keyedFlag("busy").set("k", true);
      each.probe().gauge("level").set(each.id());
    }
    run.sight(1_000_000, a, b);
    assertThat(run.detections).isEmpty();

    buggy.set(false);
    run.sight(2_000_000, a, b);

    assertThat(run.detections).hasSize(1);
    assertThat(run.conclude(a, b).gaps())
        .extracting(Gap::reason)
        .containsExactly(Gap.OF_A_BUG + "the clocks of a match did not prove it");
  }

  /** The receiver sees a detection before the check does. */
  private boolean spoil(Detection found) {
    if (buggy.get()) {
      found.cut().get(0).clock().put(found.cut().get(1).process(), 1_000L);
    }
    return true;
  }
}
