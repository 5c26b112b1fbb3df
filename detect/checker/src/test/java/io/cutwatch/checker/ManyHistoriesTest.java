package io.cutwatch.checker;

import static org.assertj.core.api.Assertions.assertThat;

import io.cutwatch.model.WatchSpec;
import io.cutwatch.probe.scripted.ScriptedProbe;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** What a checker keeps for each history that its run has had. */
class ManyHistoriesTest {
  private static final long MEMORY_BYTES = 1 << 20;

  /** What a node charges a run for each process. */
  private static final long CHARGED_BYTES = 4 << 10;

  @ParameterizedTest
  @ValueSource(strings = {"ALL idle@*", "ALL job[a-long-key-that-is-no-number]@*"})
  void aWatchThatIsAddedLateKeepsNoBlockOfEachHistory(String watch) {
    int processes = 400;
    var run = new ScriptedRun(MEMORY_BYTES);
    ScriptedProbe[] all = ended(run, processes, 200);
    run.finish(List.of(), all);
    run.ship(all);
    run.settle();

    run.checker.addWatch(new WatchSpec("late", watch, null));
    long most = 0;
    for (boolean more = true; more; ) {
      more = run.checker.step(0);
      most = Math.max(most, HeldWords.bytesOf(run));
    }
    run.settle();

    assertThat(run.detections).hasSize(1);
    assertThat(most).isLessThan(MEMORY_BYTES + processes * CHARGED_BYTES);
  }

  @Test
  void aBacklogKeepsNoBufferForEachHistory() {
    int processes = 1_000;
    var run = new ScriptedRun(MEMORY_BYTES, "ALL idle@*");
    ScriptedProbe[] all = ended(run, processes, 100);
    run.finish(List.of(), all);
    run.ship(all);
    long most = 0;
    for (int step = 0; step < 12; step++) {
      run.checker.step(0);
      most = Math.max(most, HeldWords.buffersOf(run));
    }
    run.settle();

    assertThat(most).isLessThan(processes * CHARGED_BYTES / 4);
    assertThat(run.detections).hasSize(1);
    assertThat(run.conclusions).singleElement().matches(last -> last.gaps().isEmpty());
  }

  @Test
  @ExpectedToFail(
      value = "a history that has ended keeps its timeline on the heap",
      withExceptions = AssertionError.class)
  void endedHistoriesStayWithinTheCheckersMemory() {
    var run = new ScriptedRun(MEMORY_BYTES, "idle@p0 AND idle@p1");
    run.ship(ended(run, 6_000, 1));
    run.settle();

    assertThat(HeldWords.bytesOf(run)).isLessThan(MEMORY_BYTES);
  }

  private static ScriptedProbe[] ended(ScriptedRun run, int processes, int turns) {
    ScriptedProbe[] all =
        IntStream.range(0, processes)
            .mapToObj(i -> run.open("p" + i))
            .toArray(ScriptedProbe[]::new);
    for (ScriptedProbe process : all) {
      for (int change = 0; change < 2 * turns; change++) {
        process.probe().flag("idle").set(change % 2 == 0);
        process.probe().keyedFlag("job").set("a-long-key-that-is-no-number", change % 2 == 0);
      }
      process.probe().close();
    }
    return all;
  }
}
