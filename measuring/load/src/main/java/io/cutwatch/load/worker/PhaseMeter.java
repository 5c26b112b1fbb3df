package io.cutwatch.load.worker;

import io.cutwatch.load.tidewater.Phases;
import io.cutwatch.load.tidewater.Workload;
import java.lang.management.ManagementFactory;
import java.lang.management.ThreadMXBean;
import java.util.Arrays;
import java.util.Queue;
import java.util.concurrent.locks.LockSupport;
import java.util.function.LongSupplier;

/**
 * Measures each of the window's {@link Phases} in this JVM. It adds up the clocks of the Java
 * threads, since the OS gives a whole process's CPU time only in steps of 10 ms.
 */
final class PhaseMeter {
  private final ThreadMXBean threads = ManagementFactory.getThreadMXBean();
  private final Workload workload;
  private final LongSupplier delivered;
  private final Queue<Long> readings;

  /** Each phase adds two readings: nanoseconds of CPU time, and messages delivered. */
  PhaseMeter(Workload workload, LongSupplier delivered, Queue<Long> readings) {
    this.workload = workload;
    this.delivered = delivered;
    this.readings = readings;
  }

  void run(long beginNanos) {
    cpuNanos(); // Loads the code before the window.
    long start = workload.warmUpMillis() * 1000;
    for (; start < workload.windowEndMicros(); start += Phases.PHASE_MICROS) {
      sleepUntil(beginNanos + (start + Phases.SETTLING_MICROS) * 1000);
      long cpuNanos = cpuNanos();
      long messages = delivered.getAsLong();
      sleepUntil(beginNanos + (start + Phases.PHASE_MICROS) * 1000);
      readings.add(cpuNanos() - cpuNanos);
      readings.add(delivered.getAsLong() - messages);
    }
  }

  private long cpuNanos() {
    return Arrays.stream(threads.getAllThreadIds()).map(threads::getThreadCpuTime).sum();
  }

  private static void sleepUntil(long nanos) {
    for (long left; (left = nanos - System.nanoTime()) > 0; ) {
      LockSupport.parkNanos(left);
    }
  }
}
