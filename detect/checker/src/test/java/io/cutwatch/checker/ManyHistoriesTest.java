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

  @Test
  void anEndedHistoryKeepsNeitherItsPeersNorItsRows() {
    var run = new ScriptedRun(MEMORY_BYTES, "up@job-0 AND up@manager-0");
    ScriptedProbe[] managers =
        IntStream.range(0, 50)
            .mapToObj(i -> run.open("manager-" + i))
            .toArray(ScriptedProbe[]::new);
    managers[0].probe().flag("up").set(true);
    managers[0].probe().flag("up").set(false);
    int jobs = 4_000;
    ScriptedProbe first = runJobs(run, managers, 0, jobs);
    long before = HeldWords.bytesOf(run);
    runJobs(run, managers, jobs, 2 * jobs);
    assertThat((HeldWords.bytesOf(run) - before) / jobs).isLessThan(500);

    first.restart();
    first.probe().flag("up").set(true);
    run.ship(first);
    run.settle();
    assertThat(run.detections).as("it had heard of the end in its first life").isEmpty();
    managers[0].probe().flag("up").set(true);
    run.ship(managers);
    run.settle();
    assertThat(run.detections).hasSize(1);
  }

  /** Each hears from all managers, and ends. Returns the first. */
  private static ScriptedProbe runJobs(
      ScriptedRun run, ScriptedProbe[] managers, int from, int to) {
    List<ScriptedProbe> jobs =
        IntStream.range(from, to).mapToObj(i -> run.open("job-" + i)).toList();
    for (ScriptedProbe job : jobs) {
      for (ScriptedProbe manager : managers) {
        manager.probe().flag("serving").set(true);
        ScriptedRun.send(manager, job);
      }
      job.probe().flag("busy").set(true);
      job.probe().close();
    }
    run.ship(managers);
    for (ScriptedProbe job : jobs) {
      run.ship(job);
      run.pass(1_000_000);
    }
    return jobs.get(0);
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
