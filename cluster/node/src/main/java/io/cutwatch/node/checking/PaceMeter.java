package io.cutwatch.node.checking;

import io.cutwatch.checker.Checker;
import io.cutwatch.checker.TaskRunner;
import io.cutwatch.model.Holdup;
import io.cutwatch.node.peers.NodeHealth;
import java.time.Duration;
import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.function.LongSupplier;

/** Measures a checker's pace. Only {@link #latest} is called on any thread but that checker's. */
final class PaceMeter {
  private static final long PERIOD_NANOS = Duration.ofSeconds(1).toNanos();

  private static final long HOLDUP_MILLIS = 2_000;

  private final LongSupplier nanoTime;
  private volatile NodeHealth.Pace latest = NodeHealth.Pace.UNKNOWN;
  private long periodStartNanos;
  private long matchingNanos;
  private boolean wasLevel;
  private long upToDateNanos;

  PaceMeter(LongSupplier nanoTime) {
    this.nanoTime = nanoTime;
  }

  /** Starts over, for a checker that is to use the runner that this returns. */
  TaskRunner watch(TaskRunner runner) {
    latest = NodeHealth.Pace.UNKNOWN;
    upToDateNanos = nanoTime.getAsLong();
    beginPeriod(upToDateNanos);
    return new TaskRunner() {
      @Override
      public int parallelism() {
        return runner.parallelism();
      }

      @Override
      public void runAll(List<? extends Runnable> tasks) {
        runner.runAll(tasks);
      }

      @Override
      public void runShards(List<? extends Runnable> tasks) {
        long startNanos = nanoTime.getAsLong();
        runner.runShards(tasks);
        matchingNanos += nanoTime.getAsLong() - startNanos;
      }
    };
  }

  void stepped(Checker checker, BooleanSupplier isSaved, long nowNanos) {
    wasLevel |= checker.isLevel();
    upToDateNanos = checker.isLevel() && !checker.hasLateHistory() ? nowNanos : upToDateNanos;
    long elapsedNanos = nowNanos - periodStartNanos;
    if (elapsedNanos >= PERIOD_NANOS) {
      int percent = (int) Math.min(100, 100 * matchingNanos / elapsedNanos);
      long lagBytes = wasLevel ? 0 : checker.lagBytes();
      long behindMillis = Duration.ofNanos(nowNanos - upToDateNanos).toMillis();
      Holdup holdup = behindMillis < HOLDUP_MILLIS ? null : checker.holdup(behindMillis);
      latest = new NodeHealth.Pace(lagBytes, percent, isSaved.getAsBoolean(), holdup);
      beginPeriod(nowNanos);
    }
  }

  private void beginPeriod(long nowNanos) {
    periodStartNanos = nowNanos;
    matchingNanos = 0;
    wasLevel = false;
  }

  NodeHealth.Pace latest() {
    return latest;
  }
}
