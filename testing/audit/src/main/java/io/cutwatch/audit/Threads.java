package io.cutwatch.audit;

import static io.cutwatch.audit.Findings.Promise.STAYS_UP;

import io.cutwatch.probe.KeyedFlag;
import io.cutwatch.probe.Probe;
import java.nio.ByteBuffer;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.IntStream;

/**
 * Two probes that many threads share, with no lock of their own. Each thread hands keys of its own
 * back and forth. The answers hold however the threads interleave: a handoff is ordered by its own
 * stamp, and in an overlap each side hears of the other's start before it ends.
 */
public final class Threads {
  private static final List<String> PROCESSES = List.of("threads-x", "threads-y");
  private static final String FLAG = "shared";
  private static final int THREADS = 16;
  private static final int KEYS = 100_000;
  private static final int ROUNDS = 10;
  private static final int KEYS_PER_PLANT = 47;
  private static final long REST_NANOS = 2_000_000;

  private final Probe x;
  private final Probe y;
  private final KeyedFlag onX;
  private final KeyedFlag onY;

  private Threads(Probe x, Probe y) {
    this.x = x;
    this.y = y;
    onX = x.keyedFlag(FLAG);
    onY = y.keyedFlag(FLAG);
  }

  static void play(Stage stage) throws Exception {
    BitSet keys = new BitSet();
    IntStream.range(0, KEYS).filter(Threads::isPlanted).forEach(keys::set);
    stage.roster.addAll(PROCESSES);
    stage.expected.plants.put(FLAG, new Expectations.Plants(keys, Threads::firstOverlap));
    stage.begin();
    String condition = Watches.pair(FLAG, FLAG).condition();
    stage.cluster.change("watches", List.of(Map.of("name", FLAG, "condition", condition)));
    Process program = stage.hosts.get(0).run(Threads.class, List.of());
    stage.afterwards(program::destroyForcibly);
    stage.pass(3);
    new NodeFaults(stage).withoutLeader(() -> stage.pass(3));
    stage.findings.require(program.waitFor() == 0, STAYS_UP, PROCESSES);
  }

  public static void main(String[] args) {
    try (Probe x = Probe.open(PROCESSES.get(0));
        Probe y = Probe.open(PROCESSES.get(1))) {
      Threads shared = new Threads(x, y);
      CompletableFuture.allOf(
              IntStream.range(0, THREADS)
                  .mapToObj(
                      first ->
                          CompletableFuture.runAsync(
                              () -> shared.handOver(first), work -> new Thread(work).start()))
                  .toArray(CompletableFuture<?>[]::new))
          .join();
    }
  }

  private static boolean isPlanted(int key) {
    return key % KEYS_PER_PLANT == 0;
  }

  private static int firstOverlap(int key) {
    return 1 + key % ROUNDS;
  }

  private void handOver(int firstKey) {
    ByteBuffer stamp = ByteBuffer.allocate(1024);
    for (int key = firstKey; key < KEYS; key += THREADS) {
      for (int round = 1; round <= ROUNDS; round++) {
        boolean overlaps = isPlanted(key) && round >= firstOverlap(key);
        onX.set(key, true);
        onX.set(key, overlaps);
        pass(x, y, stamp);
        onY.set(key, true);
        if (overlaps) {
          pass(y, x, stamp);
          onX.set(key, false);
          pass(x, y, stamp);
        }
        onY.set(key, false);
        pass(y, x, stamp);
      }
      // All threads wake at the same instant, so that their calls meet.
      LockSupport.parkNanos(REST_NANOS - Math.floorMod(System.nanoTime(), REST_NANOS));
    }
  }

  private static void pass(Probe from, Probe to, ByteBuffer stamp) {
    from.stamp(stamp.clear());
    to.accept(stamp.flip());
  }
}
