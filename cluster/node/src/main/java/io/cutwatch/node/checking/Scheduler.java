package io.cutwatch.node.checking;

import io.cutwatch.checker.TaskRunner;
import io.cutwatch.node.checking.ThreadedRunner.Urgency;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;

/** Time and threads, as an argument, so that a simulation can supply its own. */
public interface Scheduler {
  long nanoTime();

  long wallMicros();

  /** For the calling thread. */
  default RandomGenerator random() {
    return ThreadLocalRandom.current();
  }

  /**
   * Returns what wakes the agent, from any thread: one more step then begins. Its steps never
   * overlap, and there is none before the first wake.
   */
  Runnable wakerOf(String name, Agent agent);

  /** What a checker is told of the time, as it begins a step at this time. */
  default long stepNanos(long nowNanos) {
    return nowNanos;
  }

  /** For the tasks of one checker. */
  TaskRunner newRunner(Supplier<Urgency> urgency, StageTimes times);
}
