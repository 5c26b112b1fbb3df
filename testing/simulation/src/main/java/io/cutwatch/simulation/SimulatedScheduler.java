package io.cutwatch.simulation;

import io.cutwatch.checker.TaskRunner;
import io.cutwatch.node.checking.Agent;
import io.cutwatch.node.checking.Scheduler;
import io.cutwatch.node.checking.StageTimes;
import io.cutwatch.node.checking.ThreadedRunner.Urgency;
import io.cutwatch.properties.ShuffledRunner;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;

/** Steps a node's agents in simulated time, each a little later than it asked. */
final class SimulatedScheduler implements Scheduler {
  private static final long NANOS_PER_MILLI = 1_000_000;

  private final World world;
  private final Life life;
  private final int maxLateMillis;

  SimulatedScheduler(World world, Life life) {
    this.world = world;
    this.life = life;
    maxLateMillis = 2 << world.random.nextInt(5);
  }

  @Override
  public long nanoTime() {
    return world.time.nanos();
  }

  @Override
  public long wallMicros() {
    return world.time.wallMicros();
  }

  @Override
  public RandomGenerator random() {
    return world.random;
  }

  @Override
  public Runnable wakerOf(String name, Agent agent) {
    return new Stepper(agent)::wake;
  }

  @Override
  public TaskRunner newRunner(Supplier<Urgency> urgency, StageTimes times) {
    return new ShuffledRunner(world.random.nextLong());
  }

  private final class Stepper {
    private final Agent agent;
    private boolean woken;
    private long steps;

    Stepper(Agent agent) {
      this.agent = agent;
    }

    void wake() {
      if (!woken) {
        woken = true;
        stepAfter(0);
      }
    }

    private void stepAfter(long nanos) {
      long before = steps;
      long millis = (nanos + NANOS_PER_MILLI - 1) / NANOS_PER_MILLI;
      life.after(
          millis + world.random.nextInt(maxLateMillis),
          () -> {
            if (steps == before) {
              step();
            }
          });
    }

    private void step() {
      steps++;
      woken = false;
      long waitNanos = agent.step(nanoTime());
      if (waitNanos != Agent.UNTIL_WOKEN) {
        stepAfter(waitNanos);
      }
    }
  }
}
