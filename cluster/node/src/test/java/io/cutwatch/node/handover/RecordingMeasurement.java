package io.cutwatch.node.handover;

import static io.cutwatch.node.handover.SteppedCluster.NODES;
import static io.cutwatch.node.handover.SteppedCluster.RUN;

import io.cutwatch.ledger.Codec;
import io.cutwatch.ledger.Command;
import io.cutwatch.ledger.LedgerState;
import io.cutwatch.wire.HistoryLength;
import io.cutwatch.wire.Placement;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;

/**
 * Measures what recorded lengths cost with 1,000 hosts of 50 histories, all of which grow; not a
 * test. Its argument is an empty directory.
 */
final class RecordingMeasurement {
  private static final int HOSTS = 1_000;
  private static final int HISTORIES_PER_HOST = 50;
  private static final int SECONDS = 100;
  private static final int STEP_SECONDS = 5;
  private static final int PIECE_BYTES = 10;

  /** So that the lengths take as many bytes as those of a long run. */
  private static final long START = 50_000_000;

  private final SteppedCluster cluster;
  private final List<long[]> hosts = new ArrayList<>();
  private long length = START;

  private RecordingMeasurement(SteppedCluster cluster) {
    this.cluster = cluster;
    var random = new SplittableRandom(1);
    Map<Long, Long> starts = new HashMap<>();
    for (int host = 0; host < HOSTS; host++) {
      long group = (long) random.nextInt(1, Placement.GROUPS) << 42;
      hosts.add(
          random.longs(HISTORIES_PER_HOST, 0, 1L << 42).map(id -> group | id).sorted().toArray());
      Arrays.stream(hosts.get(host)).forEach(history -> starts.put(history, START));
      cluster.commit(new Command.RegisterHost("host-" + host, 1, List.of()));
    }
    cluster.stores.values().forEach(store -> store.trim(RUN, starts));
  }

  public static void main(String[] args) throws IOException {
    try (var cluster = new SteppedCluster(Path.of(args[0]))) {
      var measurement = new RecordingMeasurement(cluster);
      measurement.grow("warming up");
      measurement.grow("all grow");
      cluster.pass(Duration.ofSeconds(20));
      measurement.report("settling");
      cluster.pass(Duration.ofSeconds(SECONDS));
      measurement.report("none grows");
      measurement.leave();
    }
  }

  private void grow(String what) {
    for (int second = 0; second < SECONDS; second += STEP_SECONDS) {
      hosts.forEach(histories -> cluster.confirm(NODES, histories, length, PIECE_BYTES));
      length += PIECE_BYTES;
      cluster.pass(Duration.ofSeconds(STEP_SECONDS));
    }
    report(what + " for " + SECONDS + " s");
  }

  private void leave() {
    cluster.commit(new Command.BeginLeave("c"));
    long startNanos = System.nanoTime();
    for (int host = 0; host < HOSTS; host++) {
      byte[] lengths =
          HistoryLength.pack(
              Arrays.stream(hosts.get(host))
                  .mapToObj(id -> new HistoryLength(id, 0, length))
                  .toList());
      var report =
          new Command.ReportLengths(
              RUN, "host-" + host, 1, cluster.ledger.view().epoch(), lengths, true);
      cluster.submitted.add(report);
      cluster.commit(report);
    }
    cluster.agentNanos += System.nanoTime() - startNanos;
    report("the hosts' reports for a leave");
    while (!cluster.ledger.view().handover().permitsRemoval("c")) {
      cluster.pass(Duration.ofMillis(100));
    }
    report("verifying");
    startNanos = System.nanoTime();
    cluster.ledger.view().handover();
    System.out.printf("one look of the leave: %.1f ms%n", (System.nanoTime() - startNanos) / 1e6);
    System.out.printf(
        "the catalog: %,d bytes%n", ((LedgerState) cluster.ledger.view()).saveCatalog().length);
  }

  private void report(String what) {
    long bytes = cluster.submitted.stream().mapToLong(each -> Codec.encode(each).length).sum();
    System.out.printf(
        "%s: %d commands, %,d bytes, %d ms in three nodes and one ledger%n",
        what, cluster.submitted.size(), bytes, cluster.agentNanos / 1_000_000);
    cluster.submitted.clear();
    cluster.agentNanos = 0;
  }
}
