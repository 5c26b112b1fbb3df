package io.cutwatch.node.checking;

import io.cutwatch.checker.TaskRunner;
import java.util.HashMap;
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
    FIRST(4),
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

  /** For each kind of task, which is its class, how long one has lately taken. */
  private final Map<Class<?>, Long> meanNanos = new HashMap<>();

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
    Class<?> kind = tasks.get(0).getClass();
    long expected = meanNanos.getOrDefault(kind, 0L);
    long startNanos = System.nanoTime();
    var batch = new Batch(tasks);
    long nanosPerThread = urgency.get().nanosPerThread;
    int working = 1;
    do {
      // The tasks so far may show that this batch is far longer than the last ones.
      long soFarNanos = batch.nanos.get() / Math.max(1, batch.done.get());
      long eachNanos = soFarNanos > SURPRISE_NANOS ? Math.max(expected, soFarNanos) : expected;
      int left = tasks.size() - batch.taken.get();
      long wanted = Math.min(Math.min(threads, left), eachNanos * left / nanosPerThread);
      for (; working < wanted; working++) {
        pool.execute(batch::work);
      }
    } while (batch.runNext());
    batch.await();
    times.add(kind, System.nanoTime() - startNanos, batch.nanos.get(), batch.longestNanos.get());
    meanNanos.put(kind, (3 * expected + batch.nanos.get() / tasks.size()) / 4);
  }

  private static final class Batch {
    private final List<? extends Runnable> tasks;
    private final Thread caller = Thread.currentThread();
    private final AtomicInteger taken = new AtomicInteger();
    private final AtomicInteger done = new AtomicInteger();
    private final AtomicLong nanos = new AtomicLong();
    private final AtomicLong longestNanos = new AtomicLong();
    private final AtomicReference<@Nullable Throwable> failure = new AtomicReference<>();

    Batch(List<? extends Runnable> tasks) {
      this.tasks = List.copyOf(tasks);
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
        HeapInquest.OF_THIS_JVM.run(tasks.get(next));
      } catch (RuntimeException | Error e) {
        failure.compareAndSet(null, e);
      }
      long ownNanos = System.nanoTime() - startNanos;
      nanos.addAndGet(ownNanos);
      longestNanos.accumulateAndGet(ownNanos, Math::max);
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
