package io.cutwatch.checker;

import static org.assertj.core.api.Assertions.assertThat;

import io.cutwatch.probe.scripted.ScriptedProbe;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Keys that wait under FOR do not hold up the one that is due. */
@Tag("slow")
class ManyWaitingKeysTest {
  private static final int KEYS = 3_000;
  private static final int DUE = 50;
  private static final long FOR_MICROS = 1_000_000;

  @Test
  void thoseOfADeadHolderDoNotWaitAtAll() {
    String condition = "lock[$k]@$a AND lock[$k]@$b WHILE ALIVE";
    var run = new ScriptedRun(condition);
    ScriptedProbe victim = run.openLive("a");
    ScriptedProbe successor = run.openLive("b");
    victim.probe().keyedFlag("lock").set(1, true);
    victim.seal();
    successor.setWall(FOR_MICROS);
    successor.probe().keyedFlag("lock").set(1, true);
    for (int sighting = 1; sighting < 20; sighting++) {
      run.sight(FOR_MICROS + sighting, victim, successor);
    }
    assertThat(run.checker.progress(condition).waitingFor()).isEmpty();

    victim.setWall(FOR_MICROS + 1);
    victim.restart();
    victim.probe().keyedFlag("lock").set(1, true);
    run.sight(2 * FOR_MICROS, victim, successor);
    assertThat(run.detections).hasSize(1);
  }

  @ParameterizedTest
  @ValueSource(strings = {"lock[$k]@$p FOR 1s", "AT LEAST 1 lock[$k]@b FOR 1s"})
  void eachIsReportedWithTheSightingThatProvesIt(String condition) {
    var run = new ScriptedRun(8 << 20, condition);
    ScriptedProbe holder = run.openLive("b");
    for (int key = 0; key < KEYS; key++) {
      holder.setWall(1 + key);
      holder.probe().keyedFlag("lock").set(key, true);
    }
    // Long enough for all to have had their quick tries.
    for (int sighting = 1; sighting < 20; sighting++) {
      run.sight(KEYS + sighting, holder);
    }
    run.restore(run.checker.snapshot().finishAndSync(), run.scratch);
    for (int due = 1; due <= DUE; due++) {
      run.sight(FOR_MICROS + due, holder);
      assertThat(run.detections).hasSize(due);
    }
  }
}
