package io.cutwatch.node.checking;

import static java.util.Objects.requireNonNull;

import io.cutwatch.checker.TaskRunner;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.AtomicReference;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Runs one checker's tasks on its own thread, and on a pool's as well once they take long enough to
 * pay for waking those. For that checker's thread alone.
 */
public final class ThreadedRunner implements TaskRunner {
  /**
   * How soon a checker's work is wanted. Work that moves between cores costs up to twice the CPU,
   * so a batch gets no more threads than that calls for.
   */
  public enum Urgency {
    /** A backlog is to be cleared. */
    BEHIND(1),
    /** Detections wait for it. */
    LEADING(4),
    /** Another checker is ahead. */
    TRAILING(16);

    private final long nanosPerThread;

    Urgency(int millisPerThread) {
      nanosPerThread = millisPerThread * 1_000_000L;
    }
  }

  /** Below this, one slow task is more likely a detection than a backlog. */
  private static final long SURPRISE_NANOS = 10_000_000;

  /** The last task mostly ends within this time of the others, so sleeping would cost more. */
  private static final long SPIN_NANOS = 20_000;

  private final Executor pool;
  private final int threads;
  private final Supplier<Urgency> urgency;
  private final StageTimes times;

  /** For each kind of task, which is its class: the first in a batch, the second, and so on. */
  private final Map<Class<?>, Kind> kinds = new LinkedHashMap<>();

  /** {@code threads} counts the caller's. */
  public ThreadedRunner(Executor pool, int threads, Supplier<Urgency> urgency, StageTimes times) {
    this.times = times;
    this.urgency = urgency;
    this.pool = pool;
    this.threads = threads;
  }

  /** With one task for each thread, all would wait for any that shares its core with the store. */
  @Override
  public int parallelism() {
    return threads == 1 ? 1 : 2 * threads;
  }

  @Override
  public void runAll(List<? extends Runnable> tasks) {
    long startNanos = System.nanoTime();
    var batch = new Batch(timed(tasks));
    long expectedNanos = batch.tasks.stream().mapToLong(task -> task.meanNanos).sum();
    long nanosPerThread = urgency.get().nanosPerThread;
    if (threads > 1 && expectedNanos >= 2 * nanosPerThread) {
      // The short ones then fill the time that the long ones leave.
      batch.tasks.sort(Comparator.comparingLong(task -> -task.meanNanos));
    }
    int working = 1;
    do {
      // The tasks so far may show that this batch is far longer than the last ones.
      long eachNanos = batch.nanos.get() / Math.max(1, batch.done.get());
      int left = tasks.size() - batch.taken.get();
      long leftNanos = Math.max(expectedNanos, eachNanos > SURPRISE_NANOS ? eachNanos * left : 0);
      long wanted = Math.min(Math.min(threads, left), leftNanos / nanosPerThread);
      for (; working < wanted; working++) {
        pool.execute(batch::work);
      }
    } while (batch.runNext());
    batch.await();
    account(batch, System.nanoTime() - startNanos);
    batch.throwFailure();
  }

  private List<Timed> timed(List<? extends Runnable> tasks) {
    List<Timed> all = new ArrayList<>(tasks.size());
    for (Runnable task : tasks) {
      Kind kind = kinds.computeIfAbsent(task.getClass(), first -> new Kind());
      if (kind.inBatch == kind.tasks.size()) {
        kind.tasks.add(new Timed());
      }
      Timed timed = kind.tasks.get(kind.inBatch++);
      timed.task = task;
      all.add(timed);
    }
    return all;
  }

  private void account(Batch batch, long elapsedNanos) {
    double elapsedPerNano = (double) elapsedNanos / Math.max(1, batch.nanos.get());
    kinds.forEach(
        (type, kind) -> {
          long allNanos = 0;
          long longestNanos = 0;
          for (Timed timed : kind.tasks.subList(0, kind.inBatch)) {
            allNanos += timed.lastNanos;
            longestNanos = Math.max(longestNanos, timed.lastNanos);
            timed.meanNanos = (timed.meanNanos + timed.lastNanos) / 2;
            timed.task = null;
          }
          if (kind.inBatch > 0) {
            times.add(type, (long) (allNanos * elapsedPerNano), allNanos, longestNanos);
          }
          kind.inBatch = 0;
        });
  }

  private static final class Kind {
    final List<Timed> tasks = new ArrayList<>();
    int inBatch;
  }

  /** A task of the present batch, and how long those in its place have lately taken. */
  private static final class Timed {
    @Nullable Runnable task;
    long lastNanos;
    long meanNanos;
  }

  private static final class Batch {
    private final List<Timed> tasks;
    private final Thread caller = Thread.currentThread();
    private final AtomicInteger taken = new AtomicInteger();
    private final AtomicInteger done = new AtomicInteger();
    private final AtomicLong nanos = new AtomicLong();

    private final AtomicReference<@Nullable Throwable> failure = new AtomicReference<>();

    Batch(List<Timed> tasks) {
      this.tasks = tasks;
    }

    void work() {
      boolean more = true;
      while (more) {
        more = runNext();
      }
    }

    /** Returns false if every task had been taken. */
    boolean runNext() {
      int next = taken.getAndIncrement();
      if (next >= tasks.size()) {
        return false;
      }
      long startNanos = System.nanoTime();
      try {
        HeapInquest.OF_THIS_JVM.run(requireNonNull(tasks.get(next).task));
      } catch (RuntimeException | Error e) {
        failure.compareAndSet(null, e);
      }
      long ownNanos = System.nanoTime() - startNanos;
      nanos.addAndGet(ownNanos);
      tasks.get(next).lastNanos = ownNanos;
      if (done.incrementAndGet() == tasks.size() && !caller.equals(Thread.currentThread())) {
        LockSupport.unpark(caller);
      }
      return true;
    }

    void await() {
      for (long startNanos = System.nanoTime(); done.get() < tasks.size(); ) {
        if (System.nanoTime() - startNanos < SPIN_NANOS) {
          Thread.onSpinWait();
        } else {
          LockSupport.park(this);
        }
      }
    }

    void throwFailure() {
      Throwable thrown = failure.get();
      if (thrown instanceof Error error) {
        throw error;
      }
      if (thrown instanceof RuntimeException exception) {
        throw exception;
      }
    }
  }
}
