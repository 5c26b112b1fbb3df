package io.cutwatch.checker.base;

import static org.assertj.core.api.Assertions.assertThat;

import io.cutwatch.probe.StampKind;
import io.cutwatch.probe.scripted.ScriptedProbe;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Interval numbers in a run whose bases give up the counts of keys that rest. */
class ForgettingTest {
  private static final int BASES = 20;
  private static final int BASES_IN_A_REST = 3;
  private static final int KEYS = 120;
  private static final long SECOND = 1_000_000;

  private final ScriptedProbe a = ScriptedProbe.open("run", "a", 1, StampKind.DIRECT, 0);
  private final ScriptedProbe b = ScriptedProbe.open("run", "b", 2, StampKind.DIRECT, 0);
  private final Map<String, Long> turns = new HashMap<>();
  private final Map<String, Integer> lastHeld = new HashMap<>();
  private final Set<String> rested = new HashSet<>();

  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3})
  void aNumberIsExactOrAMarkedBoundAndOnlyARestMakesItOne(int seed) {
    var random = new Random(seed);
    var run = new TrimmedRun(MemoryBase.START);
    run.forgetting = new Forgetting(BASES_IN_A_REST * SECOND, 0);
    takeTurns("lease", 0);
    a.probe().keyedFlag("lock").set("lease", true);
    for (int base = 0; base < BASES; base++) {
      a.setWall(base * SECOND);
      b.setWall(base * SECOND);
      for (int key = 0; key < KEYS; key++) {
        if (random.nextInt(KEYS) < key) {
          takeTurns(List.of("", "k", "k".repeat(200)).get(key % 3) + key, base);
        }
      }
      takeTurns("0", base);
      run.checkAndTrim(a.bytes(), b.bytes());
    }
    for (String key : turns.keySet()) {
      noteHeld(key, BASES);
      a.probe().keyedFlag("lock").set(key, true);
      b.probe().keyedFlag("lock").set(key, true);
    }
    rested.remove("lease");
    run.check(a.bytes(), b.bytes());

    assertThat(run.clashes).containsOnlyKeys(turns.keySet());
    assertThat(run.bounds).isNotEmpty().isSubsetOf(rested);
    assertThat(rested).hasSizeLessThan(turns.size() - 10);
    run.clashes.forEach(
        (key, numbers) -> {
          long exact = turns.get(key) + 1;
          assertThat(numbers)
              .as(key)
              .allMatch(n -> run.bounds.contains(key) ? n <= exact : n == exact);
        });
  }

  @Test
  void twiceForgetsNoKey() {
    ScriptedProbe first = ScriptedProbe.openLive("run", "a", "host", 1, StampKind.DIRECT, 0);
    ScriptedProbe second = ScriptedProbe.openLive("run", "b", "host", 2, StampKind.DIRECT, 0);
    var run = new TrimmedRun(MemoryBase.START, "TWICE lock[$k]@*");
    run.forgetting = new Forgetting(BASES_IN_A_REST * SECOND, 0);
    List<String> keys = new ArrayList<>();
    for (int base = 0; base < BASES; base++) {
      first.setWall(base * SECOND);
      for (int key = 0; key < KEYS; key++) {
        keys.add(List.of("", "k", "k".repeat(200)).get(key % 3) + keys.size());
        first.probe().keyedFlag("lock").mark(keys.get(keys.size() - 1));
      }
      run.checkAndTrim(first.bytes(), second.bytes());
    }

    keys.forEach(second.probe().keyedFlag("lock")::mark);
    first.probe().close();
    second.probe().close();
    run.check(first.bytes(), second.bytes());
    assertThat(run.clashes).containsOnlyKeys(keys);
    assertThat(run.bounds).isEmpty();
  }

  private void takeTurns(String key, int base) {
    noteHeld(key, base);
    turns.merge(key, 1L, Long::sum);
    for (ScriptedProbe holder : List.of(a, b)) {
      holder.probe().keyedFlag("lock").set(key, true);
      holder.probe().keyedFlag("lock").set(key, false);
      (holder == a ? b : a).probe().accept(holder.probe().stamp());
    }
  }

  private void noteHeld(String key, int base) {
    if (base - lastHeld.getOrDefault(key, 0) >= BASES_IN_A_REST) {
      rested.add(key);
    }
    lastHeld.put(key, base);
  }
}
