package io.cutwatch.benchmarks;

import io.cutwatch.probe.KeyedFlag;
import io.cutwatch.probe.Probe;
import io.cutwatch.probe.StampKind;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.locks.LockSupport;
import org.HdrHistogram.Histogram;

/**
 * Times single calls while no shipper runs, so that every record goes on to overflow files. Threads
 * share two probes and call them in short bursts. Run it for over half a minute to include the page
 * faults that follow the kernel's write-back. The figures include one reading of the clock.
 */
public final class CallLatency {
  private static final int THREADS = 4;
  private static final int ROUNDS_IN_BURST = 10;
  private static final long PAUSE_NANOS = 500_000;
  private static final long WARM_UP_NANOS = 2_000_000_000L;
  private static final int DEFAULT_SECONDS = 40;

  private CallLatency() {}

  public static void main(String[] arguments) throws IOException {
    int seconds = arguments.length > 0 ? Integer.parseInt(arguments[0]) : DEFAULT_SECONDS;
    for (StampKind kind : StampKind.values()) {
      Histogram nanos = measure(kind, seconds);
      System.out.printf(
          Locale.ROOT,
          "%s: %,d calls/s; p50 %,d ns, p99 %,d ns, p99.9 %,d ns, p99.99 %,d ns, max %,d ns%n",
          kind,
          nanos.getTotalCount() / seconds,
          nanos.getValueAtPercentile(50),
          nanos.getValueAtPercentile(99),
          nanos.getValueAtPercentile(99.9),
          nanos.getValueAtPercentile(99.99),
          nanos.getMaxValue());
    }
  }

  private static Histogram measure(StampKind kind, int seconds) throws IOException {
    try (ScratchSpool spool = new ScratchSpool(kind)) {
      Probe sender = spool.open("a");
      Probe receiver = spool.open("b");
      long from = System.nanoTime() + WARM_UP_NANOS;
      long until = from + seconds * 1_000_000_000L;
      List<CompletableFuture<Histogram>> threads = new ArrayList<>();
      for (int thread = 0; thread < THREADS; thread++) {
        int key = thread;
        threads.add(
            CompletableFuture.supplyAsync(
                () -> call(sender, receiver, key, from, until), task -> new Thread(task).start()));
      }
      Histogram all = new Histogram(3);
      threads.forEach(thread -> all.add(thread.join()));
      return all;
    }
  }

  private static Histogram call(Probe sender, Probe receiver, int key, long from, long until) {
    Histogram nanos = new Histogram(3);
    KeyedFlag lock = sender.keyedFlag("lock");
    ByteBuffer stamp = ByteBuffer.allocate(sender.maxStampBytes());
    while (System.nanoTime() - until < 0) {
      for (int round = 0; round < ROUNDS_IN_BURST; round++) {
        long start = System.nanoTime();
        lock.set(key, round % 2 == 0);
        long set = System.nanoTime();
        sender.stamp(stamp.clear());
        long sent = System.nanoTime();
        receiver.accept(stamp.flip());
        long received = System.nanoTime();
        if (start - from > 0) {
          nanos.recordValue(set - start);
          nanos.recordValue(sent - set);
          nanos.recordValue(received - sent);
        }
      }
      LockSupport.parkNanos(PAUSE_NANOS);
    }
    return nanos;
  }
}
