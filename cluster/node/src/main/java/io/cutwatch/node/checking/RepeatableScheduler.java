package io.cutwatch.node.checking;

import io.cutwatch.checker.TaskRunner;
import io.cutwatch.node.checking.ThreadedRunner.Urgency;
import java.time.Duration;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Supplier;

/**
 * Has a checker that is given all its history at once find its matches in the same order each time,
 * so that they get the same numbers. Its tasks take turns, and its time goes by its steps.
 */
public final class RepeatableScheduler implements Scheduler {
  private static final long NANOS_PER_STEP = Duration.ofMillis(10).toNanos();

  private final Scheduler real;
  private final AtomicLong steps = new AtomicLong();

  public RepeatableScheduler(Scheduler real) {
    this.real = real;
  }

  @Override
  public long nanoTime() {
    return real.nanoTime();
  }

  @Override
  public long wallMicros() {
    return real.wallMicros();
  }

  @Override
  public Runnable wakerOf(String name, Agent agent) {
    return real.wakerOf(name, agent);
  }

  @Override
  public long stepNanos(long nowNanos) {
    return steps.incrementAndGet() * NANOS_PER_STEP;
  }

  @Override
  public TaskRunner newRunner(Supplier<Urgency> urgency, StageTimes times) {
    return TaskRunner.INLINE;
  }
}
