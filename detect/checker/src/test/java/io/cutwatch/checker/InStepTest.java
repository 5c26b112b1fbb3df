package io.cutwatch.checker;

import static org.assertj.core.api.Assertions.assertThat;

import io.cutwatch.probe.scripted.ScriptedProbe;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Who waits for a backlog. No process hears from another, and the first has the latest clock. */
class InStepTest {
  private static final int PROCESSES = 48;

  private final ScriptedRun run = new ScriptedRun(16 << 20, "alarm@p0");
  private final List<ScriptedProbe> all =
      IntStream.range(0, PROCESSES).mapToObj(i -> run.openLive("p" + i)).toList();

  @BeforeEach
  void start() {
    work(all, 20_000);
    work(all.subList(0, 1), 100_000);
    all.forEach(run::ship);
    run.settle();
  }

  @Test
  void aHostThatReturnsHoldsUpNoOtherThoughNobodyHasHeardOfIt() {
    work(all.subList(PROCESSES * 2 / 3, PROCESSES), 60_000);

    assertThat(alarmIsFoundWithin(16 * 30_000)).isTrue();
  }

  @Test
  void aFloodFromTheProcessThatWritesMostHoldsUpNoOther() {
    floodWithLongKeys(20_000);
    all.forEach(run::ship);
    run.settle();
    floodWithLongKeys(20_000);

    assertThat(alarmIsFoundWithin(10_000)).isTrue();
  }

  @Test
  void inABacklogOfTheWholeRunAProcessWithLittleToReadWaitsForItsTurn() {
    work(all.subList(1, PROCESSES), 60_000);

    assertThat(alarmIsFoundWithin(47 * 30_000)).isFalse();
    run.settle();
    assertThat(run.detections).hasSize(1);
  }

  private boolean alarmIsFoundWithin(int records) {
    all.get(0).probe().flag("alarm").set(true);
    all.forEach(run::ship);
    long before = run.checker.recordsRead();
    while (run.checker.recordsRead() - before < records && run.detections.isEmpty()) {
      run.stepWithoutTime();
    }
    assertThat(run.checker.hasUnreadHistory()).isTrue();
    return !run.detections.isEmpty();
  }

  private void floodWithLongKeys(int changes) {
    var loud = all.get(1).probe().keyedFlag("loud");
    for (int change = 0; change < changes; change++) {
      loud.set("k".repeat(200) + change / 2, change % 2 == 0);
    }
  }

  private static void work(List<ScriptedProbe> processes, int changes) {
    for (ScriptedProbe process : processes) {
      var busy = process.probe().flag("busy");
      IntStream.range(0, changes).forEach(change -> busy.set(change % 2 == 0));
    }
  }
}
