package io.cutwatch.simulation;

import io.cutwatch.checker.TaskRunner;
import io.cutwatch.node.checking.Agent;
import io.cutwatch.node.checking.Scheduler;
import io.cutwatch.node.checking.StageTimes;
import io.cutwatch.node.checking.ThreadedRunner.Urgency;
import io.cutwatch.node.waiting.Threads;
import io.cutwatch.node.waiting.Waiter;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;

/** A clock that runs fast, so that what a node does every half minute happens often in a seed. */
final class HastyScheduler implements Scheduler, Waiter {
  /** An agent may always be stepped late, and one that polls would fill the timeline. */
  private static final int MOST_HASTE_OF_STEPS = 10;

  private final Scheduler plain;
  private final int haste;

  HastyScheduler(Scheduler plain, int haste) {
    this.plain = plain;
    this.haste = haste;
  }

  @Override
  public long nanoTime() {
    return haste * plain.nanoTime();
  }

  @Override
  public long wallMicros() {
    return plain.wallMicros() + (nanoTime() - plain.nanoTime()) / 1_000;
  }

  @Override
  public RandomGenerator random() {
    return plain.random();
  }

  /** An agent runs on the world's thread, so whatever it waits for times out at once. */
  @Override
  public void waitFor(CompletableFuture<?> future, long nanos) {}

  @Override
  public Runnable wakerOf(String name, Agent agent) {
    return plain.wakerOf(name, new Hastened(agent));
  }

  @Override
  public TaskRunner newRunner(Supplier<Urgency> urgency, StageTimes times) {
    return plain.newRunner(urgency, times);
  }

  private final class Hastened implements Agent {
    private final Agent agent;
    private long waitNanos;

    Hastened(Agent agent) {
      this.agent = agent;
    }

    @Override
    public long step(long plainNanos) {
      Threads.runWith(HastyScheduler.this, () -> waitNanos = agent.step(nanoTime()));
      return waitNanos == UNTIL_WOKEN ? waitNanos : waitNanos / MOST_HASTE_OF_STEPS;
    }

    @Override
    public void failed(Throwable cause, long plainNanos) {
      agent.failed(cause, nanoTime());
    }
  }
}
