package io.cutwatch.node.checking;

import io.cutwatch.node.peers.Job;
import java.lang.management.ManagementFactory;
import java.lang.management.OperatingSystemMXBean;

/**
 * What a checker's thread had done by some moment. Two of these tell whether more threads would
 * have helped in between.
 *
 * @param floods how many of its steps ended with findings waiting for room in the ledger
 * @param machineLoad the machine's load average, for each core
 */
record Strain(long nanos, long cpuNanos, long floods, double machineLoad) {
  private static final double BUSY = 0.8;

  static Strain of(Thread thread, long floods) {
    OperatingSystemMXBean machine = ManagementFactory.getOperatingSystemMXBean();
    return new Strain(
        System.nanoTime(),
        ManagementFactory.getThreadMXBean().getThreadCpuTime(thread.getId()),
        floods,
        machine.getSystemLoadAverage() / machine.getAvailableProcessors());
  }

  /**
   * A checker that is starved of the processor, or waits for the ledger, would only be worse off
   * spread. A lane also waits for round trips, which more lanes make side by side.
   */
  boolean callsForMoreThreads(Job job, Strain earlier) {
    boolean saturated = cpuNanos - earlier.cpuNanos >= BUSY * (nanos - earlier.nanos);
    return floods == earlier.floods && (saturated || (job.isLane() && machineLoad < BUSY));
  }
}
