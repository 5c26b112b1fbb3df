package io.cutwatch.server.raft;

import static io.cutwatch.server.raft.TestCluster.RUN;
import static io.cutwatch.server.raft.TestCluster.WATCH;

import io.cutwatch.ledger.Findings;
import io.cutwatch.ledger.Ledger;
import io.cutwatch.ledger.LedgerListener;
import io.cutwatch.model.Detection;
import io.cutwatch.os.Directories;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/**
 * Times the ledger on loopback; not a test. Arguments: an empty directory, then any of {@code
 * latency}, {@code bulk} , {@code failover} and {@code crowd}.
 */
final class LedgerMeasurement {
  private static final long QUIET_WATCH_ID = 2;
  private static final int VOTERS = 5;
  private static final int CROWD = 100;
  private static final int BULK = 1_000_000;

  private final TestCluster cluster;
  private long next;

  private LedgerMeasurement(TestCluster cluster) {
    this.cluster = cluster;
  }

  public static void main(String[] args) throws Exception {
    for (String what : List.of(args).subList(1, args.length)) {
      Path root = Files.createDirectories(Path.of(args[0], what));
      try (var cluster = new TestCluster(root, null)) {
        var measurement = new LedgerMeasurement(cluster);
        switch (what) {
          case "latency" -> measurement.latency();
          case "bulk" -> measurement.bulk();
          case "failover" -> measurement.failover();
          case "crowd" -> measurement.crowd();
          default -> throw new IllegalArgumentException(what);
        }
      } finally {
        Directories.deleteTree(root);
      }
    }
  }

  private void latency() throws InterruptedException {
    cluster.found(3);
    cluster.start(3, false);
    int leader = cluster.leader(3);
    int follower = (leader + 1) % 3;
    int other = (leader + 2) % 3;
    sample("warm-up", 1000, 0, follower, leader);
    sample("leader to leader", 300, 10, leader, leader);
    sample("leader to follower", 300, 10, leader, follower);
    sample("follower to other follower", 300, 10, follower, other);
    sample("observer to observer", 300, 10, 3, 3);
    cluster.stop(other, 3);
    sample("follower to follower, one voter down", 300, 10, follower, follower);
  }

  private void sample(String name, int count, int pauseMillis, int from, int to)
      throws InterruptedException {
    List<Long> micros = new ArrayList<>();
    for (int i = 0; i < count; i++) {
      micros.add(timeOne(from, to));
      Thread.sleep(pauseMillis);
    }
    print(name, micros);
  }

  /** From handing a detection to one node until another shows it. */
  private long timeOne(int from, int to) {
    List<Detection> one = Findings.range("quiet", next, ++next);
    Ledger reader = cluster.node(to);
    var shown = new CompletableFuture<Long>();
    var listener =
        new LedgerListener() {
          @Override
          public void detectionsAdded(String run) {
            if (reader.view().isSettled(RUN, QUIET_WATCH_ID, one.get(0).instance())) {
              shown.complete(System.nanoTime());
            }
          }
        };
    reader.addListener(listener);
    long start = System.nanoTime();
    Findings.record(cluster.node(from), RUN, QUIET_WATCH_ID, one).join();
    long end = shown.join();
    reader.removeListener(listener);
    return (end - start) / 1000;
  }

  private void bulk() throws InterruptedException {
    cluster.found(3);
    int via = (cluster.leader(0) + 1) % 3;
    long start = System.nanoTime();
    CompletableFuture<Void> all =
        CompletableFuture.runAsync(
            () -> {
              for (int n = 0; n < BULK; n += 2000) {
                Findings.record(
                        cluster.node(via),
                        RUN,
                        TestCluster.WATCH_ID,
                        Findings.range(WATCH, n, n + 2000))
                    .join();
              }
            });
    List<Long> micros = new ArrayList<>();
    while (!all.isDone()) {
      micros.add(timeOne(via, via));
      Thread.sleep(10);
    }
    all.join();
    System.out.printf("%d detections in %.1f s%n", BULK, (System.nanoTime() - start) / 1e9);
    print("another watch meanwhile", micros);
    start = System.nanoTime();
    cluster.start(3, false).barrier().join();
    System.out.printf("a new node caught up in %.1f s%n", (System.nanoTime() - start) / 1e9);
    cluster.stop(via);
    start = System.nanoTime();
    cluster.start(via, false).barrier().join();
    System.out.printf("a voter restarted in %.1f s%n", (System.nanoTime() - start) / 1e9);
  }

  /** Two voters are child processes. The third is in this one, and submits while it follows. */
  private void failover() throws IOException, InterruptedException {
    cluster.plan(3);
    cluster.startChild(1, true);
    cluster.startChild(2, true);
    cluster.start(0, true);
    cluster.startRun(0);
    for (String signal : List.of("STOP", "KILL")) {
      List<Long> micros = new ArrayList<>();
      while (micros.size() < Integer.getInteger("trials", 15)) {
        if (cluster.leader(0) == 0) {
          cluster.stop(0);
          cluster.start(0, false);
          cluster.seated(0);
        }
        Thread.sleep(1000);
        timeOne(0, 0);
        int leader = cluster.leader(0);
        if (leader != 0) {
          cluster.signal(leader, signal);
          micros.add(timeOne(0, 0));
          revive(leader, signal);
        }
      }
      print("first commit after " + signal + " of the leader", micros);
    }
  }

  /**
   * Five voters in child processes, and observers in this one. A spare takes a dead voter's seat.
   */
  private void crowd() throws IOException, InterruptedException {
    cluster.plan(VOTERS);
    for (int node = 0; node < VOTERS; node++) {
      cluster.startChild(node, true);
    }
    cluster.start(VOTERS, false);
    cluster.startRun(VOTERS);
    for (int node = VOTERS + 1; node < CROWD; node++) {
      cluster.start(node, false);
      cluster.enrol(node, cluster.address(node));
    }
    sample("warm-up", 500, 0, VOTERS, CROWD - 1);
    sample("observer to observer, " + CROWD + " nodes", 300, 10, VOTERS, CROWD - 1);
    List<Long> micros = new ArrayList<>();
    for (int node = VOTERS; node < VOTERS + 15; node++) {
      int leader = cluster.leader(node);
      cluster.signal(leader, "STOP");
      micros.add(timeOne(node, node + 1));
      cluster.signal(leader, "CONT");
      Thread.sleep(2500);
    }
    print("observers, after STOP of the leader", micros);
    cluster.child(0).destroyForcibly();
    long start = System.nanoTime();
    cluster.until(() -> !cluster.node(VOTERS).status().voters().contains(cluster.address(0)));
    System.out.printf("a dead voter was replaced in %.1f s%n", (System.nanoTime() - start) / 1e9);
  }

  private void revive(int node, String signal) throws IOException, InterruptedException {
    if (signal.equals("STOP")) {
      cluster.signal(node, "CONT");
    } else {
      cluster.child(node).waitFor();
      cluster.startChild(node, false);
      Thread.sleep(5000);
    }
  }

  private static void print(String name, List<Long> micros) {
    Collections.sort(micros);
    int n = micros.size();
    System.out.printf(
        "%-40s n=%d p50 %.1f ms, p99 %.1f ms, max %.1f ms%n",
        name, n, micros.get(n / 2) / 1e3, micros.get(n * 99 / 100) / 1e3, micros.get(n - 1) / 1e3);
  }
}
