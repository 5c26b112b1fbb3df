package io.cutwatch.node.checking;

import io.cutwatch.checker.TaskRunner;
import io.cutwatch.node.checking.ThreadedRunner.Urgency;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;

/** Steps agents on the test's thread, in a time that only the test moves. */
final class ManualScheduler implements Scheduler {
  private static final long TICK_NANOS = 1_000_000;

  private final Map<Agent, AtomicLong> dueNanos = new LinkedHashMap<>();
  private long nowNanos;

  @Override
  public long nanoTime() {
    return nowNanos;
  }

  @Override
  public long wallMicros() {
    return nowNanos / 1_000;
  }

  @Override
  public Runnable wakerOf(String name, Agent agent) {
    var due = new AtomicLong(Agent.UNTIL_WOKEN);
    dueNanos.put(agent, due);
    return () -> due.set(0);
  }

  @Override
  public TaskRunner newRunner(Supplier<Urgency> urgency, StageTimes times) {
    return TaskRunner.INLINE;
  }

  /** Takes every step that is due, until none is. */
  void settle() {
    for (boolean stepped = true; stepped; ) {
      stepped = false;
      for (var entry : List.copyOf(dueNanos.entrySet())) {
        AtomicLong due = entry.getValue();
        if (due.get() <= nowNanos) {
          due.set(Agent.UNTIL_WOKEN);
          long wait = entry.getKey().step(nowNanos);
          due.accumulateAndGet(wait == Agent.UNTIL_WOKEN ? wait : nowNanos + wait, Math::min);
          stepped = true;
        }
      }
    }
  }

  void pass(Duration time) {
    settle();
    for (long end = nowNanos + time.toNanos(); nowNanos < end; settle()) {
      nowNanos += TICK_NANOS;
    }
  }

  void passWithNoStep(Duration time) {
    nowNanos += time.toNanos();
  }

  /** With time standing still, for what waits for a real disk. */
  void settleUntil(BooleanSupplier done) {
    while (!done.getAsBoolean() && !Thread.currentThread().isInterrupted()) {
      settle();
      Thread.yield();
    }
  }
}
