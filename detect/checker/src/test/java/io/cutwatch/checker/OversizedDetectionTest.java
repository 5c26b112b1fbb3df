package io.cutwatch.checker;

import static org.assertj.core.api.Assertions.assertThat;

import io.cutwatch.model.CutEntry;
import io.cutwatch.model.Gap;
import io.cutwatch.probe.scripted.ScriptedProbe;
import org.junit.jupiter.api.Test;

class OversizedDetectionTest {
  private final ScriptedRun run = new ScriptedRun("x@a");
  private final ScriptedProbe a = run.open("a");

  @Test
  void itsNotesAreCutUntilItFits() {
    run.fits = found -> found.cut().get(0).note().length() < 100;
    a.probe().flag("x").set(true, "n".repeat(1_000));

    assertThat(run.conclude(a).gaps()).isEmpty();
    assertThat(run.detections.get(0).cut())
        .map(CutEntry::note)
        .containsExactly("n".repeat(64) + "...");
  }

  @Test
  void oneThatCannotFitIsALostGapThatSurvivesASnapshot() {
    run.fits = found -> false;
    a.probe().flag("x").set(true);
    run.ship(a);
    run.settle();
    run.restore(run.checker.snapshot().finishAndSync(), run.scratch);

    assertThat(run.conclude(a).gaps())
        .filteredOn(Gap::lost)
        .map(Gap::reason)
        .containsExactly("a match was too large to store");
    assertThat(run.detections).isEmpty();
  }
}
