package io.cutwatch.checker;

import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;

import com.sun.management.ThreadMXBean;
import io.cutwatch.checker.match.results.CountedList;
import io.cutwatch.model.RunFacts;
import io.cutwatch.probe.scripted.ScriptedProbe;
import java.lang.management.ManagementFactory;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** No work grows with the product of two of a run's sizes. */
class LargeRunsTest {
  private static final long MEMORY_BYTES = 16 << 20;

  @Test
  void watchesDoNotEachGoThroughTheRoster() {
    int shards = 500;
    var roster =
        new CountedList<>(
            IntStream.range(0, 2 * shards)
                .mapToObj(i -> "replica-%d-of-%04d".formatted(i % 2, i / 2))
                .toList());
    var run =
        new ScriptedRun(
            MEMORY_BYTES,
            IntStream.range(0, shards)
                .mapToObj(i -> "ALL up@replica-*-of-%04d AND up@replica-0-of-0499".formatted(i))
                .toArray(String[]::new));
    run.checker.factsChanged(new RunFacts(1, roster, false, List.of(), List.of(), List.of()));
    ScriptedProbe first = run.open("replica-0-of-0007");
    first.probe().flag("up");
    run.ship(first);
    run.settle();

    assertThat(run.checker.progress().get(7).waitingFor()).contains("replica-0-of-0499");
    assertThat(roster.reads()).isLessThan(20L * roster.size());
  }

  @Test
  void oneRequestWorksOutOnlySoManySuggestionsAndTheNextOnesGoOn() {
    int flags = 1_000;
    var run =
        new ScriptedRun(
            MEMORY_BYTES,
            IntStream.range(0, flags).mapToObj(i -> "flog" + i + "@a").toArray(String[]::new));
    ScriptedProbe a = run.open("a");
    IntStream.range(0, flags).forEach(i -> a.probe().flag("flag" + i));
    run.ship(a);
    run.settle();

    assertThat(suggestions(run)).isBetween(1L, flags / 2L);
    suggestions(run);
    assertThat(suggestions(run)).isEqualTo(flags);
  }

  private static long suggestions(ScriptedRun run) {
    return run.checker.progress().stream()
        .filter(watch -> watch.terms().get(0).suggestion() != null)
        .count();
  }

  /** Only effort ends a step, so this counts the work by what it allocates. */
  @Test
  void aLongWatchWithACountWorksInTurns() {
    int terms = 3_000;
    var run =
        new ScriptedRun(
            MEMORY_BYTES,
            IntStream.range(1, terms)
                .mapToObj(i -> "f" + i + "@a")
                .collect(joining(" AND ", "AT LEAST 2 f0@* AND ", "")));
    ScriptedProbe[] both = {run.open("a"), run.open("b")};
    for (ScriptedProbe probe : both) {
      IntStream.range(0, terms).forEach(i -> probe.probe().flag("f" + i).set(true));
    }
    var threads = (ThreadMXBean) ManagementFactory.getThreadMXBean();
    run.finish(List.of(), both);
    run.ship(both);
    long most = 0;
    for (boolean busy = true; busy; ) {
      long before = threads.getCurrentThreadAllocatedBytes();
      busy = run.checker.step(0);
      most = Math.max(most, threads.getCurrentThreadAllocatedBytes() - before);
    }
    run.settle();

    assertThat(run.detections).hasSize(1);
    assertThat(most).isLessThan(20_000L * terms);
  }
}
