package io.cutwatch.benchmarks.checker;

import java.util.Collections;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;

/** Times one entry of the race, from its first match to its last, and checks its answers. */
final class Heat {
  private static final long PATIENCE_SECONDS = 60;

  final long beganNanos = System.nanoTime();

  private final Map<String, Long> dueMicros;
  private final long from;
  private final long to;
  private final CompletableFuture<long[]> cpuBefore;
  private final CompletableFuture<long[]> cpuAfter;
  private final Map<String, Long> arrivedMicros = new ConcurrentHashMap<>();
  private final CompletableFuture<Void> allArrived = new CompletableFuture<>();

  /**
   * @param dueMicros each answer, with how far into the run its last rise was made
   */
  Heat(Map<String, Long> dueMicros, List<Long> nodes) {
    this.dueMicros = dueMicros;
    from = Collections.min(dueMicros.values());
    to = Collections.max(dueMicros.values());
    cpuBefore = cpuAt(from, nodes);
    cpuAfter = cpuAt(to, nodes);
  }

  /** Of the nodes, and of this process, which feeds them and subscribes. */
  private static CompletableFuture<long[]> cpuAt(long micros, List<Long> nodes) {
    return CompletableFuture.supplyAsync(
        () ->
            new long[] {
              nodes.stream().mapToLong(Heat::cpuMicros).sum(),
              cpuMicros(ProcessHandle.current().pid())
            },
        CompletableFuture.delayedExecutor(micros, TimeUnit.MICROSECONDS));
  }

  private static long cpuMicros(long pid) {
    ProcessHandle process = ProcessHandle.of(pid).orElseThrow();
    return process.info().totalCpuDuration().orElseThrow().toNanos() / 1_000;
  }

  long micros() {
    return (System.nanoTime() - beganNanos) / 1_000;
  }

  void arrived(String answer) {
    arrivedMicros.put(answer, micros());
    if (arrivedMicros.size() >= dueMicros.size()) {
      allArrived.complete(null);
    }
  }

  void report(String entry, double messagesASecond) throws Exception {
    double nodes = (cpuAfter.get()[0] - cpuBefore.get()[0]) / (double) (to - from);
    double feeder = (cpuAfter.get()[1] - cpuBefore.get()[1]) / (double) (to - from);
    allArrived.get(PATIENCE_SECONDS, TimeUnit.SECONDS);
    if (!arrivedMicros.keySet().equals(dueMicros.keySet())) {
      throw new AssertionError(entry + " gave other answers");
    }
    double[] delays =
        dueMicros.entrySet().stream()
            .mapToDouble(due -> (arrivedMicros.get(due.getKey()) - due.getValue()) / 1e3)
            .sorted()
            .toArray();
    System.out.printf(
        Locale.ROOT,
        "%s: %d right; cores: nodes %.3f, feeder %.3f; %.2fM messages a core; p50 %.1f, p99 %.1f ms%n",
        entry,
        delays.length,
        nodes,
        feeder,
        messagesASecond / (nodes + feeder) / 1e6,
        delays[delays.length / 2],
        delays[delays.length * 99 / 100]);
  }
}
