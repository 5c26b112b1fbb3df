package io.cutwatch.checker.longruns;

import static io.cutwatch.checker.longruns.Seeds.pick;
import static org.assertj.core.api.Assertions.assertThat;

import io.cutwatch.checker.TaskRunner;
import io.cutwatch.model.CutEntry;
import io.cutwatch.probe.StampKind;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.stream.LongStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Detections in histories that outgrow the index's pages are those that vector clocks give. */
class LongHistoryTest {
  static LongStream seeds() {
    return Seeds.first(8);
  }

  static LongStream fewSeeds() {
    return Seeds.first(2);
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void everyMatchIsReportedOnceAndExactly(long seed) {
    var random = new SplittableRandom(~seed);
    var traffic = new Traffic(seed, Seeds.kind(seed), pick(random, 5, 20, 70), 30_000, 100);
    var expected = new Expected(traffic.actors, seed);
    var shipping = new Shipping(traffic.actors, seed, Seeds.mode(seed), 5, pick(random, 0, 3, 30));
    var checking =
        new Checking(shipping, memoryBytes(random), TaskRunner.inOrder(pick(random, 1, 4)));
    int mostSteps = pick(random, 0, 2, 20, 20);
    int oneUpsetIn = pick(random, 10, 50, 1_000);
    int[] addedAt = expected.conditions.stream().mapToInt(any -> pick(random, 0, 0, 60)).toArray();
    for (int tick = 0; tick < traffic.ticks.size(); tick++) {
      for (int i = 0; i < addedAt.length; i++) {
        if (addedAt[i] == tick) {
          checking.watch(expected.conditions.get(i));
        }
      }
      checking.ship(traffic.ticks.get(tick));
      for (int left = random.nextInt(mostSteps + 1); left > 0; left--) {
        checking.step();
      }
      if (random.nextInt(oneUpsetIn) == 0) {
        checking.restoreFromSnapshot();
      } else if (random.nextInt(oneUpsetIn) == 0) {
        checking.checker.resize(memoryBytes(random));
      }
    }
    checking.finish();
    expected.require(checking.detections);
  }

  private static int memoryBytes(SplittableRandom random) {
    return pick(random, 1 << 17, 1 << 20, 64 << 20);
  }

  @ParameterizedTest
  @MethodSource("fewSeeds")
  void threadsChangeNoAnswer(long seed) {
    var traffic = enoughForSeveralDecodeTasks(seed, 120_000);
    var expected = new Expected(traffic.actors, seed);
    var threads = new ThreadPerTask();
    Checking together = check(traffic, expected, seed, threads);
    assertThat(threads.mostAtOnce.values())
        .as("tasks at once: %s", threads.mostAtOnce)
        .hasSizeGreaterThanOrEqualTo(3)
        .allMatch(count -> count > 1);
    assertThat(starts(together))
        .isEqualTo(starts(check(traffic, expected, seed, TaskRunner.INLINE)));
  }

  private static Traffic enoughForSeveralDecodeTasks(long seed, int steps) {
    var traffic = new Traffic(seed, StampKind.DIRECT, 200, steps, 2);
    return traffic.actors.stream().mapToInt(Actor::length).sum() > 220_000
        ? traffic
        : enoughForSeveralDecodeTasks(seed, steps + steps / 2);
  }

  private static Checking check(Traffic traffic, Expected expected, long seed, TaskRunner runner) {
    var shipping = new Shipping(traffic.actors, seed, Seeds.mode(seed), 1, 0);
    var checking = new Checking(shipping, seed % 2 == 0 ? 64 << 20 : 4 << 20, runner);
    expected.conditions.forEach(checking::watch);
    for (int tick = 0; tick < traffic.ticks.size(); tick++) {
      checking.ship(traffic.ticks.get(tick));
      checking.step();
      if (tick == 1 && seed % 2 == 1) {
        checking.restoreFromSnapshot();
      }
    }
    checking.finish();
    expected.require(checking.detections);
    return checking;
  }

  private static Map<List<String>, List<Long>> starts(Checking checking) {
    Map<List<String>, List<Long>> starts = new HashMap<>();
    checking.detections.forEach(
        found ->
            starts.put(
                List.of(found.watch(), found.instance()),
                found.cut().stream().map(CutEntry::from).toList()));
    return starts;
  }

  private static final class ThreadPerTask implements TaskRunner {
    /** By the kind of task. */
    final Map<Class<?>, Integer> mostAtOnce = new HashMap<>();

    @Override
    public int parallelism() {
      return 8;
    }

    @Override
    public void runAll(List<? extends Runnable> tasks) {
      mostAtOnce.merge(tasks.get(0).getClass(), tasks.size(), Math::max);
      List<CompletableFuture<Void>> running = new ArrayList<>();
      for (Runnable task : tasks) {
        running.add(CompletableFuture.runAsync(task, work -> new Thread(work).start()));
      }
      CompletableFuture.allOf(running.toArray(CompletableFuture<?>[]::new)).join();
    }
  }
}
