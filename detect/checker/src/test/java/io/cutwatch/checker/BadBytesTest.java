package io.cutwatch.checker;

import static io.cutwatch.checker.ScriptedRun.send;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatIllegalStateException;

import io.cutwatch.checker.explain.Inquiry;
import io.cutwatch.history.HistoryDecoder;
import io.cutwatch.history.HistoryFormat;
import io.cutwatch.model.Gap;
import io.cutwatch.probe.scripted.ScriptedProbe;
import java.io.ByteArrayOutputStream;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.BiFunction;
import org.junit.jupiter.api.Test;

/** Bad histories never stop a checker, and a bad checkpoint is never believed. */
class BadBytesTest {
  private static final int SEEDS = 400 * Integer.getInteger("scale", 1);
  private static final String[] WATCHES = {
    "up@p0 AND up@p1",
    "ALL NOT up@p* WITHIN 1ms",
    "lock[$k]@$a AND lock[$k]@$b",
    "lock[$k]@$a AND lock[$k]@$b AND lock[$k]@$c",
    "lock[$k]@$a AND up@$b AND NOT up@$a WITHIN 5us"
  };
  private static final long LAST_TIME = (1L << HistoryDecoder.TIME_BITS) - 1;

  @Test
  void historiesWithWrongBytes() {
    fuzz(
        (bytes, random) -> {
          for (int left = random.nextInt(4); left > 0; left--) {
            bytes[random.nextInt(bytes.length)] = (byte) random.nextInt();
          }
          return bytes;
        });
  }

  @Test
  void historiesThatTurnToNoise() {
    fuzz(
        (bytes, random) -> {
          int mask = random.nextBoolean() ? 0x1f : 0xff;
          for (int i = random.nextInt(bytes.length); i < bytes.length; i++) {
            bytes[i] = (byte) (random.nextInt() & mask);
          }
          return bytes;
        });
  }

  @Test
  void wellFormedRecordsInASenselessOrder() {
    fuzz(
        (bytes, random) -> {
          ByteArrayOutputStream out = new ByteArrayOutputStream();
          out.writeBytes(bytes);
          for (int left = random.nextInt(40); left > 0; left--) {
            writeAnyRecord(out, random);
          }
          return out.toByteArray();
        });
  }

  private static void writeAnyRecord(ByteArrayOutputStream out, SplittableRandom random) {
    int type = random.nextInt(HistoryFormat.RAISE, HistoryDecoder.HEARD + 4);
    long argument = random.nextInt(2);
    long head = HistoryFormat.head(type, argument);
    long time = random.nextInt(8) == 0 ? LAST_TIME - random.nextInt(3) : random.nextInt(300);
    switch (type) {
      case HistoryFormat.RAISE_KEY, HistoryFormat.LOWER_KEY -> write(out, head, 1, 2 * argument);
      case HistoryFormat.SKIP -> write(out, head, time, time - random.nextInt(2));
      case HistoryFormat.TAINT, HistoryFormat.UNSTAMPED -> write(out, head);
      case HistoryFormat.NOTE -> write(out, head, 0);
      default -> write(out, type >= HistoryDecoder.HEARD ? 2 * argument : head, random.nextInt(9));
    }
  }

  private static void write(ByteArrayOutputStream out, long... numbers) {
    for (long number : numbers) {
      for (; (number & ~0x7fL) != 0; number >>>= 7) {
        out.write((int) number | 0x80);
      }
      out.write((int) number);
    }
  }

  private static void fuzz(BiFunction<byte[], SplittableRandom, byte[]> damage) {
    for (int seed = 0; seed < SEEDS; seed++) {
      SplittableRandom random = new SplittableRandom(seed);
      ScriptedRun run = new ScriptedRun(WATCHES);
      ScriptedProbe[] probes = traffic(run, random, seed % 50 == 0 ? 5_000 : 60);
      run.finish(List.of(), probes);
      assertThatCode(
              () -> {
                for (ScriptedProbe probe : probes) {
                  run.ship(probe.id(), damage.apply(probe.bytes(), random));
                  run.settle();
                }
                explainAll(run);
                run.restore(run.checker.snapshot().finishAndSync(), run.scratch);
                run.settle();
              })
          .as("seed %d", seed)
          .doesNotThrowAnyException();
      assertThat(run.conclusions).as("seed %d", seed).hasSize(WATCHES.length);
    }
  }

  /** An inquiry that threw would take its checker down with it. */
  private static void explainAll(ScriptedRun run) {
    List<Inquiry> inquiries = new ArrayList<>();
    Arrays.stream(WATCHES).forEach(watch -> inquiries.add(run.checker.explain(watch)));
    run.detections.stream()
        .limit(4)
        .forEach(found -> inquiries.add(run.checker.explain(found, found.watch(), List.of())));
    for (Inquiry inquiry : inquiries) {
      for (int steps = 0; inquiry.step(); steps++) {
        assertThat(steps).as("steps of an inquiry").isLessThan(1_000);
      }
    }
  }

  private static ScriptedProbe[] traffic(ScriptedRun run, SplittableRandom random, int steps) {
    ScriptedProbe[] probes = {run.open("p0"), run.open("p1"), run.open("p2")};
    for (int step = 0; step < steps; step++) {
      ScriptedProbe probe = probes[random.nextInt(probes.length)];
      probe.setWall(step);
      switch (random.nextInt(4)) {
        case 0 -> probe.probe().flag("up").set(random.nextBoolean());
        case 1 -> probe.probe().keyedFlag("lock").set(random.nextLong(3), random.nextBoolean());
        default -> send(probe, probes[random.nextInt(probes.length)]);
      }
    }
    return probes;
  }

  @Test
  void theWallTimeOfARefusedRecordKeepsNoIntervalAlive() {
    ScriptedRun run = new ScriptedRun("up@a AND up@b WITHIN 1ms");
    ScriptedProbe a = run.open("a");
    ScriptedProbe b = run.open("b");
    a.probe().flag("up").set(true);
    b.setWall(1_000_000);
    b.probe().flag("up").set(true);
    ByteArrayOutputStream bytes = new ByteArrayOutputStream();
    bytes.writeBytes(a.bytes());
    int undeclaredFlag = 7;
    write(bytes, HistoryFormat.head(HistoryFormat.RAISE, undeclaredFlag), 2_000_000);
    run.ship(a.id(), bytes.toByteArray());
    assertThat(run.conclude(b).gaps())
        .map(Gap::reason)
        .singleElement()
        .asString()
        .contains("unreadable");
    assertThat(run.detections).isEmpty();
  }

  @Test
  void aCheckpointWithAWrongOrMissingByteIsRefused() {
    ScriptedRun run = new ScriptedRun(WATCHES);
    SplittableRandom random = new SplittableRandom(1);
    run.ship(traffic(run, random, 200));
    run.settle();
    byte[] checkpoint = run.checker.snapshot().finishAndSync();
    for (int at = 0; at < checkpoint.length; at += 1 + at / 50) {
      byte[] flipped = checkpoint.clone();
      flipped[at] ^= (byte) (1 << random.nextInt(Byte.SIZE));
      for (byte[] bad : List.of(flipped, Arrays.copyOf(checkpoint, at))) {
        assertThatIllegalStateException()
            .isThrownBy(() -> run.restore(bad, run.scratch))
            .withMessageContaining("damaged");
      }
    }
  }

  @Test
  void aCheckpointWithAnotherRunsScratchFileIsRefused() {
    ScriptedRun run = new ScriptedRun(WATCHES);
    ScriptedRun other = new ScriptedRun(WATCHES);
    run.ship(traffic(run, new SplittableRandom(1), 200));
    other.ship(traffic(other, new SplittableRandom(2), 5_000));
    run.settle();
    other.settle();
    other.checker.snapshot().finishAndSync();
    byte[] checkpoint = run.checker.snapshot().finishAndSync();
    assertThatIllegalStateException()
        .isThrownBy(() -> run.restore(checkpoint, other.scratch))
        .withMessageContaining("damaged");
  }
}
