package io.cutwatch.benchmarks.checker;

import java.lang.management.ManagementFactory;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;

/** One heat of the race: its input, its clock, and the threads that stand for checkers. */
final class Track {
  private static final long SHIPMENT_NANOS = Recording.SHIPMENT_MICROS * 1000;

  /** The earliest match's interval numbers, or none if the watch never held. */
  record Finish(List<Long> intervals, long nanos) {}

  final Recording recording;
  final Histories histories;
  final String flag;
  final long hopNanos;
  final AtomicLong hops = new AtomicLong();

  private final boolean live;
  private final CompletableFuture<Finish> finish = new CompletableFuture<>();
  private final List<Thread> threads = new ArrayList<>();
  private final AtomicLong allCpuNanos = new AtomicLong();
  private final AtomicLong busiestCpuNanos = new AtomicLong();
  private long began;

  /** A live track hands out shipments at their own pace. Otherwise all are there at the start. */
  Track(Recording recording, Histories histories, String flag, boolean live, long hopNanos) {
    this.recording = recording;
    this.histories = histories;
    this.flag = flag;
    this.live = live;
    this.hopNanos = hopNanos;
  }

  /** Adds a checker, whose step is called over and over until the finish. */
  void enter(Runnable step) {
    Thread thread =
        new Thread(
            () -> {
              try {
                while (!isFinished()) {
                  step.run();
                }
              } finally {
                long cpu = ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime();
                allCpuNanos.addAndGet(cpu);
                busiestCpuNanos.accumulateAndGet(cpu, Math::max);
              }
            });
    thread.setUncaughtExceptionHandler((failed, cause) -> finish.completeExceptionally(cause));
    threads.add(thread);
  }

  Finish run() throws InterruptedException {
    began = System.nanoTime();
    threads.forEach(Thread::start);
    for (Thread thread : threads) {
      thread.join();
    }
    return finish.join();
  }

  long now() {
    return System.nanoTime() - began;
  }

  int shipments() {
    return recording.lengths().size();
  }

  int shipped() {
    return live ? (int) Math.min(shipments(), now() / SHIPMENT_NANOS) : shipments();
  }

  /** When this many shipments will have arrived, on a live track. */
  static long nanosOf(int shipments) {
    return shipments * SHIPMENT_NANOS;
  }

  long nanosToNextShipment() {
    return SHIPMENT_NANOS - now() % SHIPMENT_NANOS;
  }

  void finish(List<Long> intervals, long nanos) {
    finish.complete(new Finish(intervals, nanos));
  }

  boolean isFinished() {
    return finish.isDone();
  }

  long allCpuNanos() {
    return allCpuNanos.get();
  }

  long busiestCpuNanos() {
    return busiestCpuNanos.get();
  }
}
