package io.cutwatch.benchmarks;

import io.cutwatch.probe.KeyedFlag;
import io.cutwatch.probe.StampKind;
import java.io.IOException;
import java.util.List;
import java.util.Locale;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.IntStream;
import org.HdrHistogram.Histogram;

/**
 * Times keyed changes while 64 threads share one probe, and sleep between bursts to keep a rate.
 * Run it on many idle cores.
 */
public final class PacedCalls {
  private static final int THREADS = 64;
  private static final long SECOND = 1_000_000_000L;
  private static final int WARM_UP_SECONDS = 3;
  private static final int SECONDS = 4;

  private record Pace(int callsASecond, int burst) {}

  private PacedCalls() {}

  public static void main(String[] arguments) throws IOException {
    for (Pace pace : List.of(new Pace(100_000, 1), new Pace(500_000, 2), new Pace(2_000_000, 8))) {
      Histogram nanos = measure(pace);
      System.out.printf(
          Locale.ROOT,
          "%,d calls/s in bursts of %d: p50 %,d ns, p99 %,d ns, p99.9 %,d ns%n",
          nanos.getTotalCount() / SECONDS,
          pace.burst(),
          nanos.getValueAtPercentile(50),
          nanos.getValueAtPercentile(99),
          nanos.getValueAtPercentile(99.9));
    }
  }

  private static Histogram measure(Pace pace) throws IOException {
    try (ScratchSpool spool = new ScratchSpool(StampKind.DIRECT)) {
      KeyedFlag flag = spool.open("a").keyedFlag("lock");
      long began = System.nanoTime();
      List<CompletableFuture<Histogram>> callers =
          IntStream.range(0, THREADS)
              .mapToObj(
                  key ->
                      CompletableFuture.supplyAsync(
                          () -> call(flag, key, pace, began), task -> new Thread(task).start()))
              .toList();
      Histogram all = new Histogram(3);
      callers.forEach(caller -> all.add(caller.join()));
      return all;
    }
  }

  private static Histogram call(KeyedFlag flag, int key, Pace pace, long began) {
    Histogram nanos = new Histogram(3);
    long nanosForACall = THREADS * SECOND / pace.callsASecond();
    for (long call = 1, end = 0; end < (WARM_UP_SECONDS + SECONDS) * SECOND; call++) {
      long start = System.nanoTime() - began;
      flag.set(key, call % 2 == 1);
      end = System.nanoTime() - began;
      if (start > WARM_UP_SECONDS * SECOND) {
        nanos.recordValue(end - start);
      }
      if (call % pace.burst() == 0) {
        LockSupport.parkNanos(call * nanosForACall - end);
      }
    }
    return nanos;
  }
}
