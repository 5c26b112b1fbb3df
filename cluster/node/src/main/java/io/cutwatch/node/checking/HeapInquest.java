package io.cutwatch.node.checking;

import com.sun.management.ThreadMXBean;
import java.lang.management.ManagementFactory;
import java.time.Duration;
import java.util.Set;
import java.util.concurrent.CopyOnWriteArraySet;
import java.util.concurrent.locks.LockSupport;
import java.util.function.LongSupplier;

/**
 * Finds out which job has exhausted the heap, before the node ends. The checkers are dropped one at
 * a time, and one is to blame if that frees far more than it was charged. So a job that was merely
 * open is not. Thread-safe.
 */
public final class HeapInquest {
  public static final HeapInquest OF_THIS_JVM =
      new HeapInquest(Runtime.getRuntime().maxMemory(), HeapInquest::collectAndMeasure);

  private static final long PATIENCE_NANOS = Duration.ofSeconds(10).toNanos();
  private static final long POLL_NANOS = Duration.ofMillis(20).toNanos();

  /** One task took the heap by itself, and left nothing behind that could be weighed. */
  static final class GreedyTaskError extends OutOfMemoryError {
    private static final long serialVersionUID = 1;

    GreedyTaskError() {
      super("one step took much of the heap");
    }
  }

  private final long heapBytes;
  private final LongSupplier liveBytes;

  /** What wakes each job that has a checker open. */
  private final Set<Runnable> open = new CopyOnWriteArraySet<>();

  private volatile LongSupplier allocated = () -> 0;
  private volatile boolean begun;

  HeapInquest(long heapBytes, LongSupplier liveBytes) {
    this.heapBytes = heapBytes;
    this.liveBytes = liveBytes;
  }

  /** For a JVM that goes on after an exhausted heap. It blames nobody. */
  static HeapInquest none() {
    return new HeapInquest(Long.MAX_VALUE, () -> 0);
  }

  private static long collectAndMeasure() {
    Runtime jvm = Runtime.getRuntime();
    jvm.gc();
    return jvm.totalMemory() - jvm.freeMemory();
  }

  /** Call it while there is still heap. */
  public void prepare() {
    if (ManagementFactory.getThreadMXBean() instanceof ThreadMXBean threads) {
      allocated = threads::getCurrentThreadAllocatedBytes;
    }
  }

  /** Has each open checker weighed, and waits some seconds for that. None opens afterwards. */
  public void hold() {
    begun = true;
    long startNanos = System.nanoTime();
    try {
      for (Runnable wake : open) {
        wake.run();
      }
    } finally {
      while (!open.isEmpty() && System.nanoTime() - startNanos < PATIENCE_NANOS) {
        LockSupport.parkNanos(POLL_NANOS);
      }
    }
  }

  boolean hasBegun() {
    return begun;
  }

  void opened(Runnable wake) {
    open.add(wake);
  }

  void closed(Runnable wake) {
    open.remove(wake);
  }

  /** Drops a checker, and returns whether it was to blame. */
  synchronized boolean weigh(long chargedBytes, Runnable drop) {
    long before = liveBytes.getAsLong();
    drop.run();
    return before - liveBytes.getAsLong() - chargedBytes > heapBytes / 8;
  }

  /** A task takes milliseconds, so one that allocates a quarter of the heap is at fault. */
  void run(Runnable task) {
    long before = allocated.getAsLong();
    try {
      task.run();
    } catch (OutOfMemoryError full) {
      throw allocated.getAsLong() - before > heapBytes / 4 ? new GreedyTaskError() : full;
    }
  }
}
