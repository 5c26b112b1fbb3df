package io.cutwatch.checker.base;

import static org.assertj.core.api.Assertions.assertThat;

import io.cutwatch.model.Gap;
import io.cutwatch.model.WatchSpec;
import io.cutwatch.probe.scripted.ScriptedProbe;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A manager hands a lock to one job after another, and each job then ends. */
class ChurnTest extends ScriptedBases {
  private final ScriptedProbe manager = open("manager");
  private int jobs;

  @BeforeEach
  void addTheWatch() {
    checker.addWatch(new WatchSpec("w", "lock[$k]@$a AND lock[$k]@$b AND NOT off@$a", null));
  }

  @Test
  void jobsThatMayYetRestartHoldBackOnlyWhatTheyNeverHeardOf() {
    ScriptedProbe early = runJobs(10);
    runJobs(1);
    long goneAfterMicros = letTimePass();
    runJobs(10);

    assertThat(makeBase(goneAfterMicros).cutoff(early.id()).position()).isEqualTo(2);
  }

  @Test
  void oneThatHasJustOpenedHoldsNothingBackAndIsAStranger() {
    ScriptedProbe early = runJobs(10);
    long goneAfterMicros = letTimePass();
    hold(newJob());
    ScriptedProbe newborn = newJob();
    Base base = makeBase(goneAfterMicros);
    assertThat(base.cutoff(early.id()).position()).isEqualTo(2);

    checker = checkerAt(base);
    addTheWatch();
    newborn.probe().keyedFlag("lock").set(1, true);
    catchUp();
    assertThat(checker.progress("w").gaps()).extracting(Gap::process).contains("job-" + jobs);
  }

  @Test
  void butUntilAProcessIsGoneItIsWaitedFor() {
    ScriptedProbe early = newJob();
    hold(early);
    newJob();

    assertThat(makeBase().cutoff(early.id()).position()).isZero();
  }

  private long letTimePass() {
    for (int second = 0; second < 10; second++) {
      catchUp();
    }
    return nowNanos / 1_000 / 2;
  }

  /** Returns the last. */
  private ScriptedProbe runJobs(int count) {
    ScriptedProbe job = newJob();
    hold(job);
    job.probe().close();
    return count == 1 ? job : runJobs(count - 1);
  }

  private ScriptedProbe newJob() {
    ScriptedProbe job = open("job-" + ++jobs);
    job.probe().keyedFlag("lock");
    job.probe().flag("off");
    return job;
  }

  private void hold(ScriptedProbe job) {
    job.probe().accept(manager.probe().stamp());
    job.probe().keyedFlag("lock").set(1, true);
    job.probe().keyedFlag("lock").set(1, false);
    manager.probe().accept(job.probe().stamp());
  }
}
