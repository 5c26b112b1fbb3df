package io.cutwatch.checker.base;

import static org.assertj.core.api.Assertions.assertThat;

import io.cutwatch.probe.StampKind;
import io.cutwatch.probe.scripted.ScriptedProbe;
import java.io.ByteArrayOutputStream;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class CountsTest {
  private final ScriptedProbe a = ScriptedProbe.open("run", "a", 1, StampKind.DIRECT, 0);
  private final ScriptedProbe b = ScriptedProbe.open("run", "b", 2, StampKind.DIRECT, 0);
  private final TrimmedRun run = new TrimmedRun(MemoryBase.START);

  @Test
  void aBaseWritesWhatChangedAndNotEveryKeyEverHeld() {
    takeTurns(0, 20_000);
    run.checkAndTrim(a.bytes(), b.bytes());
    long first = run.stored.ownBytes();
    long later = 0;
    for (int round = 0; round < 20; round++) {
      takeTurns(100 * round, 100 * round + 200);
      run.checkAndTrim(a.bytes(), b.bytes());
      later += run.stored.ownBytes();
    }
    assertThat(later).as("twenty bases").isLessThan(first);

    List.of("0", "150", "19999", "20000").forEach(this::clash);
    run.check(a.bytes(), b.bytes());
    assertThat(run.clashes)
        .isEqualTo(
            Map.of(
                "0", List.of(3L, 3L),
                "150", List.of(4L, 4L),
                "19999", List.of(2L, 2L),
                "20000", List.of(1L, 1L)));
  }

  @Test
  void theSameKeysHeldAgainAndAgainTakeBoundedRoom() {
    for (int round = 0; round < 30; round++) {
      takeTurns(0, 1_000);
      run.checkAndTrim(a.bytes(), b.bytes());
      assertThat(run.stored.allBytes()).isLessThan(4 * 2_000 * 9);
    }
    clash("999");
    run.check(a.bytes(), b.bytes());
    assertThat(run.clashes).isEqualTo(Map.of("999", List.of(31L, 31L)));
  }

  @Test
  void moreKeysThanTheBufferHoldsAreAllFoundAndSoAreLongOnes() {
    var stored = new ByteArrayOutputStream();
    var writer =
        new CountsWriter(
            Counts.NONE,
            0,
            Forgetting.NEVER,
            (base, at, n) -> new byte[0],
            new Output(stored::writeBytes));
    long table = writer.newTable(true);
    String prefix = "k".repeat(500);
    for (int key = 0; key < 600_000; key++) {
      writer.add(1, table, key % 1_000 == 0 ? prefix + key : "k" + key, key + 1);
    }
    Counts counts = writer.finish(false, 0);
    byte[] all = stored.toByteArray();
    BaseBytes bytes = (base, at, n) -> Arrays.copyOfRange(all, (int) at, (int) at + n);

    assertThat(counts.layers()).hasSize(2);
    for (int key = 0; key < 700_000; key += 125) {
      assertThat(counts.get(bytes, 1, table, key % 1_000 == 0 ? prefix + key : "k" + key))
          .isEqualTo(key < 600_000 ? key + 1 : 0);
    }
  }

  private void takeTurns(int fromKey, int toKey) {
    for (int key = fromKey; key < toKey; key++) {
      hold(a, key, b);
      hold(b, key, a);
    }
  }

  private static void hold(ScriptedProbe holder, int key, ScriptedProbe next) {
    holder.probe().keyedFlag("lock").set(key, true);
    holder.probe().keyedFlag("lock").set(key, false);
    next.probe().accept(holder.probe().stamp());
  }

  private void clash(String key) {
    a.probe().keyedFlag("lock").set(key, true);
    b.probe().keyedFlag("lock").set(key, true);
  }
}
