package io.cutwatch.checker.base;

import static org.assertj.core.api.Assertions.assertThat;

import io.cutwatch.model.Gap;
import io.cutwatch.model.WatchSpec;
import io.cutwatch.probe.scripted.ScriptedProbe;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class TrimmedOldKeysTest extends ScriptedBases {
  private final ScriptedProbe old = openLive("old");
  private final ScriptedProbe later = openLive("later");

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void aKeyThatLaterProbesSpellDifferentlyIsAGapOnEitherSideOfABase(boolean isTrimmed) {
    add(new WatchSpec("w", "lock[$k]@$x AND lock[$k]@$y", null));
    old.probe().keyedFlag("lock").mark(isTrimmed ? "b'pay-7'" : "pay-7");
    later.probe().accept(old.probe().stamp());
    blink(later, "busy", 1);
    trim();
    assertThat(trim().cutoff(old.id()).position()).isEqualTo(2);
    old.probe().keyedFlag("lock").mark(isTrimmed ? "pay-8" : "b'pay-8'");
    finish();

    assertThat(conclusions.get(0).gaps()).map(Gap::reason).contains(Gap.OF_AN_OLD_KEY);
  }

  @Override
  byte[] historyOf(ScriptedProbe probe) {
    byte[] history = super.historyOf(probe);
    if (probe == old) {
      history[1] = 3; // The version follows the head of the OPEN.
    }
    return history;
  }
}
