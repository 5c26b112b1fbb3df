package io.cutwatch.benchmarks;

import static io.cutwatch.benchmarks.NewsStamps.STAMP_BYTES;

import io.cutwatch.probe.KeyedFlag;
import io.cutwatch.probe.Probe;
import io.cutwatch.probe.StampKind;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.LongConsumer;
import java.util.function.UnaryOperator;
import org.HdrHistogram.Histogram;

/**
 * Times single calls while many threads, which never sleep, share one probe. Run it on fewer cores
 * than threads, so that some are descheduled inside calls. Each round is a receive, a lock taken
 * and freed, a change of a flag that all share, a send, and some work. Sends are not timed, as they
 * never wait. A shipper releases the spool every 10 ms. Arguments: threads, seconds for each line.
 */
public final class CrowdedCalls {
  private static final long[] WORK_NANOS = {0, 2_000, 20_000};
  private static final long SETTLING_NANOS = 1_000_000_000L;

  /** Few enough that the compiler gets a core. */
  private static final int WARM_UP_THREADS = 4;

  private static final int WARM_UP_SECONDS = 2;
  private static final long SHIPPING_MILLIS = 10;
  private static final int PEERS_OF_A_THREAD = 10;

  /** The calls that are timed. */
  public record Calls(
      Consumer<ByteBuffer> receive,
      LongConsumer raise,
      LongConsumer lower,
      Consumer<Boolean> busy) {
    static Calls of(Probe probe) {
      KeyedFlag lock = probe.keyedFlag("lock");
      return new Calls(
          probe::accept,
          key -> lock.set(key, true),
          key -> lock.set(key, false),
          probe.flag("busy")::set);
    }
  }

  private CrowdedCalls() {}

  public static void main(String[] arguments) throws IOException, InterruptedException {
    report(Integer.parseInt(arguments[0]), Integer.parseInt(arguments[1]), calls -> calls);
  }

  /** An experiment may put its own design around the calls. */
  public static void report(int threads, int seconds, UnaryOperator<Calls> design)
      throws IOException, InterruptedException {
    for (long workNanos : WORK_NANOS) {
      measure(WARM_UP_THREADS, WARM_UP_SECONDS, workNanos, design);
    }
    for (long workNanos : WORK_NANOS) {
      List<Histogram> ofThreads = measure(threads, seconds, workNanos, design);
      Histogram nanos = new Histogram(3);
      ofThreads.forEach(nanos::add);
      long fewest = ofThreads.stream().mapToLong(Histogram::getTotalCount).min().orElseThrow();
      System.out.printf(
          Locale.ROOT,
          "%d us of work: %,d calls/s; p50 %,d ns, p99 %,d ns, p99.9 %,d ns, p99.99 %,d ns,"
              + " max %,d ns; the slowest thread made %.0f%% of its share%n",
          workNanos / 1000,
          nanos.getTotalCount() / seconds,
          nanos.getValueAtPercentile(50),
          nanos.getValueAtPercentile(99),
          nanos.getValueAtPercentile(99.9),
          nanos.getValueAtPercentile(99.99),
          nanos.getMaxValue(),
          100.0 * fewest * threads / nanos.getTotalCount());
    }
  }

  private static List<Histogram> measure(
      int threads, int seconds, long workNanos, UnaryOperator<Calls> design)
      throws IOException, InterruptedException {
    try (ScratchSpool spool = new ScratchSpool(StampKind.DIRECT)) {
      Probe probe = spool.open("a");
      Calls calls = design.apply(Calls.of(probe));
      long from = System.nanoTime() + SETTLING_NANOS;
      long until = from + seconds * 1_000_000_000L;
      List<CompletableFuture<Histogram>> callers = new ArrayList<>();
      for (int thread = 0; thread < threads; thread++) {
        int seed = thread;
        callers.add(
            CompletableFuture.supplyAsync(
                () -> call(probe, calls, seed, workNanos, from, until),
                task -> new Thread(task).start()));
      }
      while (System.nanoTime() - until < 0) {
        Thread.sleep(SHIPPING_MILLIS);
        spool.ship();
      }
      List<Histogram> all = callers.stream().map(CompletableFuture::join).toList();
      NewsStamps.checkThatNoneWasDamaged(probe);
      return all;
    }
  }

  private static Histogram call(
      Probe probe, Calls calls, int seed, long workNanos, long from, long until) {
    Histogram nanos = new Histogram(3);
    NewsStamps peers = new NewsStamps(PEERS_OF_A_THREAD, 1, seed);
    ByteBuffer stamp = ByteBuffer.allocate(STAMP_BYTES);
    for (long round = 0, end = from - 1; end - until < 0; round++) {
      long key = seed * 1000L + round % 1000;
      peers.fill(stamp);
      long start = System.nanoTime();
      calls.receive().accept(stamp.flip());
      long received = System.nanoTime();
      calls.raise().accept(key);
      long raised = System.nanoTime();
      calls.busy().accept(round % 2 == 0);
      long changed = System.nanoTime();
      calls.lower().accept(key);
      end = System.nanoTime();
      probe.stamp(stamp.clear());
      if (end - from > 0) {
        nanos.recordValue(received - start);
        nanos.recordValue(raised - received);
        nanos.recordValue(changed - raised);
        nanos.recordValue(end - changed);
      }
      while (workNanos > 0 && System.nanoTime() - end < workNanos) {
        Thread.onSpinWait();
      }
    }
    return nanos;
  }
}
