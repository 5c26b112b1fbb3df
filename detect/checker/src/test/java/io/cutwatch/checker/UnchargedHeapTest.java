package io.cutwatch.checker;

import static org.assertj.core.api.Assertions.assertThat;

import io.cutwatch.probe.scripted.ScriptedProbe;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Heap that no run is charged for. Enough of it ends every node, so these inputs are small. */
class UnchargedHeapTest {
  private static final long MEMORY_BYTES = 1 << 20;
  private static final int PROCESSES = 128;
  private static final int FLAGS_OF_EACH = 30;

  /** What a node charges a run for each process, and at most for each of these watches. */
  private static final long CHARGED_BYTES = 4 << 10;

  @Test
  void sharedFlagNamesStayWithinTheCharge() {
    assertFlagsFit(process -> "job-");
  }

  @Test
  void flagNamesOfEachProcessStayWithinTheCharge() {
    assertFlagsFit(process -> "job-" + process + "-");
  }

  /** A charge that is too high gives up a run that fits. */
  @Test
  void namesThatAreOnlyDeclaredAreChargedAboutWhatTheyHold() {
    ScriptedRun few = declaring(1, false);
    ScriptedRun many = declaring(200, false);
    long held = arrayBytes(many) - arrayBytes(few);

    assertThat(many.checker.declaredBytes() - few.checker.declaredBytes())
        .isBetween(held, held * 3 / 2);
  }

  @Test
  void firstRaisesAreChargedOnTop() {
    long bytesOfOne = 32;

    assertThat(declaring(200, true).checker.declaredBytes())
        .isGreaterThan(
            declaring(200, false).checker.declaredBytes() + PROCESSES * 200 * bytesOfOne);
  }

  private static long arrayBytes(ScriptedRun run) {
    return HeldWords.bytesOf(run) + HeldWords.intsOf(run) + HeldWords.intMapsOf(run);
  }

  private static ScriptedRun declaring(int names, boolean raised) {
    var run = new ScriptedRun(MEMORY_BYTES, "up@p0 AND up@p1");
    for (int i = 0; i < PROCESSES; i++) {
      ScriptedProbe process = run.open("p" + i);
      IntStream.range(0, names).forEach(name -> process.probe().flag("f" + name).set(raised));
      run.ship(process);
    }
    run.settle();
    return run;
  }

  @Test
  void aHundredKeyedWatchesStayWithinTheCharge() {
    assertKeyedWatchesFit(100);
  }

  @Test
  void aThousandKeyedWatchesStayWithinTheCharge() {
    assertKeyedWatchesFit(1_000);
  }

  private static void assertKeyedWatchesFit(int watches) {
    String[] conditions =
        IntStream.range(0, watches)
            .mapToObj("lock%1$s[$k]@$a AND lock%1$s[$k]@$b"::formatted)
            .toArray(String[]::new);
    var run = new ScriptedRun(MEMORY_BYTES, conditions);
    ScriptedProbe[] both = {run.open("a"), run.open("b")};
    run.goBy(run.clocks);
    for (ScriptedProbe process : both) {
      IntStream.range(0, watches).forEach(i -> process.probe().keyedFlag("lock" + i).mark(1));
    }
    run.ship(both);
    run.settle();

    assertThat(HeldWords.intsOf(run)).isLessThan(MEMORY_BYTES + watches * CHARGED_BYTES);
  }

  private static void assertFlagsFit(IntFunction<String> prefixOfProcess) {
    var run = new ScriptedRun(MEMORY_BYTES, "up@p0 AND up@p1");
    for (int i = 0; i < PROCESSES; i++) {
      ScriptedProbe process = run.open("p" + i);
      for (int flag = 0; flag < FLAGS_OF_EACH; flag++) {
        process.probe().flag(prefixOfProcess.apply(i) + flag).set(true);
        process.probe().flag(prefixOfProcess.apply(i) + flag).set(false);
      }
      run.ship(process);
    }
    run.settle();

    assertThat(HeldWords.bytesOf(run)).isLessThan(MEMORY_BYTES + PROCESSES * CHARGED_BYTES);
  }
}
