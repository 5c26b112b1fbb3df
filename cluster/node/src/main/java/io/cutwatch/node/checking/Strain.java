package io.cutwatch.node.checking;

import java.lang.management.ManagementFactory;

/**
 * What a checker's thread had done by some moment. Two of these tell whether more threads would
 * have helped in between.
 *
 * @param floods how many of its steps ended with many findings waiting for the ledger
 */
record Strain(long nanos, long cpuNanos, long floods) {
  private static final double BUSY = 0.8;

  static Strain of(Thread thread, long floods) {
    long cpuNanos = ManagementFactory.getThreadMXBean().getThreadCpuTime(thread.getId());
    return new Strain(System.nanoTime(), cpuNanos, floods);
  }

  /** One that is starved of the processor, or waits for the ledger, would be worse off spread. */
  boolean callsForMoreThreads(Strain earlier) {
    return floods == earlier.floods
        && cpuNanos - earlier.cpuNanos >= BUSY * (nanos - earlier.nanos);
  }
}
