package io.cutwatch.checker.base;

import static org.assertj.core.api.Assertions.assertThat;

import io.cutwatch.probe.StampKind;
import io.cutwatch.probe.scripted.ScriptedProbe;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** What stays on disk of a run that is trimmed to its end again and again. */
class BaseGrowthTest {
  private static final int BASES = 24;
  private static final int KEYS_PER_BASE = 500;
  private static final long MICROS_BETWEEN_BASES = 1_000_000;

  private final List<Long> keptBytes = new ArrayList<>();

  @BeforeEach
  void lockKeysThatNeverComeAgain() {
    ScriptedProbe a = ScriptedProbe.open("run", "a", 1, StampKind.DIRECT, 0);
    ScriptedProbe b = ScriptedProbe.open("run", "b", 2, StampKind.DIRECT, 0);
    var run = new TrimmedRun(MemoryBase.START);
    run.forgetting = new Forgetting(2 * MICROS_BETWEEN_BASES, 0);
    for (int base = 0; base < BASES; base++) {
      a.setWall(base * MICROS_BETWEEN_BASES);
      b.setWall(base * MICROS_BETWEEN_BASES);
      for (int key = base * KEYS_PER_BASE; key < (base + 1) * KEYS_PER_BASE; key++) {
        a.probe().keyedFlag("lock").set(key, true);
        a.probe().keyedFlag("lock").set(key, false);
        b.probe().accept(a.probe().stamp());
        b.probe().keyedFlag("lock").set(key, true);
        b.probe().keyedFlag("lock").set(key, false);
        a.probe().accept(b.probe().stamp());
      }
      run.checkAndTrim(a.bytes(), b.bytes());
      keptBytes.add(run.stored.allBytes());
    }
  }

  @Test
  void aRetentionBoundsTheDiskThoughKeysNeverRepeat() {
    assertThat(keptBytes.get(BASES - 1)).isLessThan(2 * keptBytes.get(BASES / 4));
    long earlyPeak = Collections.max(keptBytes.subList(0, BASES / 3));
    assertThat(keptBytes).allMatch(bytes -> bytes <= 1.1 * earlyPeak);
  }
}
