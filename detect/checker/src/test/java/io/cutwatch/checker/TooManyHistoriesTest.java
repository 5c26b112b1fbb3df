package io.cutwatch.checker;

import static org.assertj.core.api.Assertions.assertThat;

import io.cutwatch.checker.index.PackedPoint;
import io.cutwatch.checker.index.RunIndex;
import io.cutwatch.model.Gap;
import io.cutwatch.model.Pieces;
import io.cutwatch.probe.scripted.ScriptedProbe;
import org.junit.jupiter.api.Test;

/** Most of the histories are empty, which keeps the checker small. */
class TooManyHistoriesTest {
  @Test
  void theOthersAreStillCheckedAndTheExcessIsAGap() {
    var run = new ScriptedRun(1 << 20, "up@a AND up@b");
    ScriptedProbe a = run.open("a");
    ScriptedProbe b = run.open("b");
    run.ship(a, b);
    for (long filler = 2; filler < PackedPoint.MAX_TIMELINES; filler++) {
      run.checker.historyGrew(1_000 + filler, 0, 0);
    }
    ScriptedProbe excess = run.open("excess");
    byte[] bytes = excess.bytes();
    run.checker.offer(
        new Pieces(
            1,
            new long[] {excess.id()},
            new long[1],
            new int[1],
            new int[] {bytes.length},
            new long[1],
            bytes));
    a.probe().flag("up").set(true);
    b.probe().flag("up").set(true);
    ScriptedRun.send(excess, b);

    assertThat(run.conclude(a, b, excess).gaps().stream().filter(Gap::lost).map(Gap::reason))
        .containsExactly(
            RunIndex.TOO_MANY_HISTORIES,
            "history is unreadable: it has heard from one history too many for a run");
    assertThat(run.detections).hasSize(1);
  }
}
