package io.cutwatch.checker;

import static org.assertj.core.api.Assertions.assertThat;

import io.cutwatch.model.WatchSpec;
import io.cutwatch.probe.scripted.ScriptedProbe;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Every arming of a watch stays in the checker, so one that has its match must keep little. */
class SpentWatchesTest {
  private static final int PROCESSES = 100;
  private static final int ARMINGS = 10;
  private static final long CHARGED_BYTES = 1_600;
  private static final long SINCE_MICROS = 60_000_000;

  private final ScriptedRun run = new ScriptedRun(64 << 20);

  @Test
  void aSearchThatHasEndedKeepsNothingOfTheIntervalsThatItDropped() {
    ScriptedProbe[] all =
        IntStream.range(0, PROCESSES)
            .mapToObj(i -> run.open("p" + i))
            .toArray(ScriptedProbe[]::new);
    for (ScriptedProbe process : all) {
      for (int change = 0; change < 1_000; change++) {
        process.probe().flag("f").set(change % 2 == 0);
      }
      process.setWall(2 * SINCE_MICROS);
      process.probe().flag("f").set(true);
      process.probe().flag("f").set(false);
    }
    run.finish(List.of(), all);
    run.ship(all);
    arm(0);
    long before = HeldWords.bytesOf(run);

    IntStream.rangeClosed(1, ARMINGS).forEach(this::arm);

    assertThat(run.detections).hasSize(ARMINGS + 1);
    assertThat(HeldWords.bytesOf(run) - before).isLessThan(CHARGED_BYTES * PROCESSES * ARMINGS);
  }

  private void arm(int number) {
    run.checker.addWatch(new WatchSpec("w" + number, "ALL f@p*", SINCE_MICROS));
    run.settle();
  }
}
