package io.cutwatch.node.checking;

import io.cutwatch.checker.Checker;
import io.cutwatch.checker.HistorySource;
import io.cutwatch.checker.TaskRunner;
import io.cutwatch.model.Holdup;
import io.cutwatch.node.peers.Job;
import io.cutwatch.node.peers.NodeHealth;
import java.lang.System.Logger.Level;
import java.time.Duration;
import java.util.List;
import java.util.Locale;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.BooleanSupplier;
import java.util.function.LongSupplier;

/** Measures a checker's pace. Only {@link #latest} is called on any thread but that checker's. */
final class PaceMeter {
  private static final System.Logger LOG = System.getLogger("pace");

  private static final long PERIOD_NANOS = Duration.ofSeconds(1).toNanos();

  private static final long LONG_WAIT_NANOS = 300_000;
  private static final long HOLDUP_MILLIS = 2_000;

  final StageTimes stages = new StageTimes();

  private final Job job;
  private final LongSupplier nanoTime;
  private volatile NodeHealth.Pace latest = NodeHealth.Pace.UNKNOWN;
  private final LongAdder storeReadNanos = new LongAdder();
  private final LongAdder longWaits = new LongAdder();
  private long periodStartNanos;
  private long matchingNanos;
  private boolean wasLevel;
  private long upToDateNanos;

  // These are only logged.
  private final LongAdder storeReads = new LongAdder();
  private long steps;
  private long steppingNanos;
  private long longestStepNanos;
  private long recordsBefore;
  private long effortBefore;

  PaceMeter(Job job, LongSupplier nanoTime) {
    this.job = job;
    this.nanoTime = nanoTime;
  }

  /** Starts over, for a checker that is to use the runner that this returns. */
  TaskRunner watch(TaskRunner runner) {
    latest = NodeHealth.Pace.UNKNOWN;
    upToDateNanos = nanoTime.getAsLong();
    recordsBefore = 0;
    effortBefore = 0;
    beginPeriod(upToDateNanos);
    return new TaskRunner() {
      @Override
      public int parallelism() {
        return runner.parallelism();
      }

      @Override
      public boolean encodesAhead(boolean isBehind) {
        return runner.encodesAhead(isBehind);
      }

      @Override
      public void runAll(List<? extends Runnable> tasks) {
        runner.runAll(tasks);
      }

      @Override
      public void runShards(List<? extends Runnable> shards, List<Runnable> beside) {
        long startNanos = nanoTime.getAsLong();
        long readBeforeNanos = readingNanos(beside);
        runner.runShards(shards, beside);
        long readingNanos = readingNanos(beside) - readBeforeNanos;
        matchingNanos += Math.max(0, nanoTime.getAsLong() - startNanos - readingNanos);
      }
    };
  }

  /** More shares would only wait for the same stores, and encode the same history. */
  private long readingNanos(List<Runnable> encoding) {
    return storeReadNanos.sum() + (encoding.isEmpty() ? 0 : stages.elapsedNanos(encoding.get(0)));
  }

  HistorySource countReads(HistorySource source) {
    return new HistorySource() {
      @Override
      public void read(long history, long offset, byte[] into, int length) {
        long startNanos = nanoTime.getAsLong();
        source.read(history, offset, into, length);
        long nanos = nanoTime.getAsLong() - startNanos;
        storeReads.increment();
        storeReadNanos.add(nanos);
        if (nanos >= LONG_WAIT_NANOS) {
          longWaits.increment();
        }
      }

      @Override
      public long longWaits() {
        return longWaits.sum();
      }

      @Override
      public void prefetch(long history, long offset, int length) {
        source.prefetch(history, offset, length);
      }
    };
  }

  void stepped(Checker checker, BooleanSupplier isSaved, long nowNanos) {
    long stepNanos = nanoTime.getAsLong() - nowNanos;
    steps++;
    steppingNanos += stepNanos;
    longestStepNanos = Math.max(longestStepNanos, stepNanos);
    wasLevel |= checker.keepsUp();
    upToDateNanos = checker.keepsUp() && !checker.hasLateHistory() ? nowNanos : upToDateNanos;
    long elapsedNanos = nowNanos - periodStartNanos;
    if (elapsedNanos >= PERIOD_NANOS) {
      int percent = (int) Math.min(100, 100 * matchingNanos / elapsedNanos);
      long lagBytes = wasLevel ? 0 : checker.lagBytes();
      long behindMillis = Duration.ofNanos(nowNanos - upToDateNanos).toMillis();
      Holdup holdup = behindMillis < HOLDUP_MILLIS ? null : checker.holdup(behindMillis);
      if (holdup != null
          && holdup.cause() == Holdup.Cause.CPU
          && 2 * storeReadNanos.sum() >= elapsedNanos) {
        holdup = new Holdup(Holdup.Cause.STORE, List.of(), behindMillis);
      }
      latest = new NodeHealth.Pace(lagBytes, percent, isSaved.getAsBoolean(), holdup);
      if (LOG.isLoggable(Level.DEBUG)) {
        log(checker, elapsedNanos);
      }
      beginPeriod(nowNanos);
    }
  }

  private void log(Checker checker, long elapsedNanos) {
    LOG.log(
        Level.DEBUG,
        String.format(
            Locale.ROOT,
            "%s: %d records and %d effort in %d ms; %d steps, the longest %d ms; %s; %d kB behind%s, %d kB read again; %d reads of the store in %d ms",
            job.describe(),
            checker.recordsRead() - recordsBefore,
            checker.effort() - effortBefore,
            elapsedNanos / 1_000_000,
            steps,
            longestStepNanos / 1_000_000,
            stages.describe(steppingNanos, 1e6),
            latest.lagBytes() / 1_000,
            checker.hasLateHistory() ? " with late history" : "",
            checker.bytesReadAgain() / 1_000,
            storeReads.sum(),
            storeReadNanos.sum() / 1_000_000));
    recordsBefore = checker.recordsRead();
    effortBefore = checker.effort();
  }

  private void beginPeriod(long nowNanos) {
    periodStartNanos = nowNanos;
    matchingNanos = 0;
    wasLevel = false;
    storeReads.reset();
    storeReadNanos.reset();
    steps = 0;
    steppingNanos = 0;
    longestStepNanos = 0;
    stages.clear();
  }

  NodeHealth.Pace latest() {
    return latest;
  }
}
