package io.cutwatch.cli;

import io.cutwatch.os.Daemons;
import java.lang.management.GarbageCollectorMXBean;
import java.lang.management.ManagementFactory;
import java.lang.ref.SoftReference;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.locks.LockSupport;

/**
 * Ends a node whose heap is exhausted, so that its peers take over. The JVM would not: libraries
 * catch the error and go on, and a heap that is nearly full is collected for ever. Until then, it
 * {@linkplain HeapSizing sizes} the heap.
 */
final class HeapWatch {
  private static final Duration PERIOD = Duration.ofSeconds(1);
  private static final int THRASHING_PERIODS = 10;

  private HeapWatch() {}

  /** {@link Lifetime} ends the process when a thread dies. */
  static void start() {
    // The JVM clears every soft reference before it fails an allocation, whichever thread made it.
    var canary = new SoftReference<>(new Object());
    var exhausted = new OutOfMemoryError("the node's heap is exhausted");
    List<GarbageCollectorMXBean> collectors = ManagementFactory.getGarbageCollectorMXBeans();
    G1Heap.find().ifPresent(HeapWatch::keepSized);
    Daemons.start(
        "heap-watch",
        () -> {
          awaitExhaustion(canary, collectors);
          throw exhausted;
        });
  }

  private static void keepSized(G1Heap heap) {
    heap.touch();
    var sizing = new HeapSizing(heap);
    Daemons.start(
        "heap-sizing",
        () -> {
          while (true) {
            LockSupport.parkNanos(HeapSizing.PERIOD.toNanos());
            sizing.look();
          }
        });
  }

  private static void awaitExhaustion(
      SoftReference<Object> canary, List<GarbageCollectorMXBean> collectors) {
    long collectedMillis = 0;
    for (int thrashing = 0; thrashing < THRASHING_PERIODS && canary.get() != null; ) {
      LockSupport.parkNanos(PERIOD.toNanos());
      long before = collectedMillis;
      collectedMillis = 0;
      for (GarbageCollectorMXBean collector : collectors) {
        collectedMillis += collector.getCollectionTime();
      }
      boolean collecting = collectedMillis - before > PERIOD.toMillis() / 2;
      thrashing = collecting && isNearlyFull() ? thrashing + 1 : Math.max(0, thrashing - 1);
    }
  }

  private static boolean isNearlyFull() {
    Runtime jvm = Runtime.getRuntime();
    return jvm.totalMemory() - jvm.freeMemory() > jvm.maxMemory() / 4 * 3;
  }
}
