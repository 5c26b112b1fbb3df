package io.cutwatch.node.checking;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.cutwatch.node.checking.ThreadedRunner.Urgency;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;

class ThreadedRunnerTest {
  /** A pool whose threads never get to run. */
  private final List<Runnable> asked = new ArrayList<>();

  private final StageTimes times = new StageTimes();
  private final ThreadedRunner runner =
      new ThreadedRunner(asked::add, 4, () -> Urgency.BEHIND, times);
  private final AtomicInteger done = new AtomicInteger();

  @Test
  void longTasksAskForEveryThreadButDoNotWaitForOne() {
    Runnable slow =
        () -> {
          for (long start = System.nanoTime(); System.nanoTime() - start < 11_000_000; ) {
            Thread.onSpinWait();
          }
          done.incrementAndGet();
        };

    runner.runAll(Collections.nCopies(6, slow));

    assertThat(asked).hasSize(3);
    asked.forEach(Runnable::run);
    assertThat(done).hasValue(6);
  }

  @Test
  void theTimeOfStepsIsDividedAmongTheKindsOfTaskAndTheRest() {
    times.add(String.class, 2_000, 6_000, 1_000);
    times.add(Long.class, 1_000, 1_000, 1_000);
    times.add(String.class, 3_000, 4_000, 2_000);

    assertThat(times.describe(10_000, 1e3))
        .isEqualTo("String 5 (all 10, longest 3); Long 1 (all 1, longest 1); the rest 4");
  }

  @Test
  void aFailureIsThrownOnlyOnceAllTasksHaveEnded() {
    Runnable failing =
        () -> {
          throw new IllegalStateException("broken");
        };

    assertThatThrownBy(() -> runner.runAll(List.of(failing, done::incrementAndGet)))
        .hasMessage("broken");
    assertThat(done).hasValue(1);
  }
}
