package io.cutwatch.checker;

import static org.assertj.core.api.Assertions.assertThat;

import io.cutwatch.model.Conclusion;
import io.cutwatch.probe.KeyedFlag;
import io.cutwatch.probe.scripted.ScriptedProbe;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** After a gap, a probe that held more keys than it can remember does not know them all. */
class MissingKeysTest {
  private static final int FORGOTTEN = 39_999;

  @ParameterizedTest
  @CsvSource({
    "leader@a AND leader@b, 1",
    "leader@$p AND leader@$q, 1",
    "leader@a AND NOT paused@a AND leader@b, 1",
    "held[late]@a AND leader@b, 1",
    "leader@a AND NOT held[39999]@a AND leader@b, 0",
    "wants[$k]@a AND NOT held[$k]@a AND leader@b, 0",
  })
  void allThatIsKnownStillMatchesAndTheGapStaysOpen(String condition, int detections) {
    ScriptedRun run = new ScriptedRun(1 << 22, condition);
    ScriptedProbe a = run.open("a");
    ScriptedProbe b = run.open("b");
    a.probe().flag("paused");
    KeyedFlag held = a.probe().keyedFlag("held");
    for (int key = 0; key <= FORGOTTEN; key++) {
      held.set(key, true);
    }
    a.beginGap();
    a.endGap();
    held.set("late", true);
    a.probe().keyedFlag("wants").set(FORGOTTEN, true);
    a.probe().flag("leader").set(true);
    b.probe().flag("leader").set(true);

    Conclusion conclusion = run.conclude(a, b);

    assertThat(run.detections).hasSize(detections);
    assertThat(conclusion.gaps()).singleElement().matches(gap -> gap.toMicros() == null);
  }
}
