package io.cutwatch.benchmarks;

import io.cutwatch.api.ClusterClient;
import io.cutwatch.api.Debugger;
import io.cutwatch.api.Status;
import io.cutwatch.wire.Address;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.Predicate;

/**
 * Kills a node that checks a live run, and restarts it a minute later. It prints how long the node
 * that steps in takes to be level, and then the one that returns.
 *
 * <p>Arguments: the cluster; its directory; the launcher.
 */
public final class NodeReturn {
  private static final Duration ABSENCE = Duration.ofSeconds(60);
  private static final Duration POLL = Duration.ofMillis(200);

  private NodeReturn() {}

  public static void main(String[] arguments) throws IOException, InterruptedException {
    List<Address> addresses = Address.parseList(arguments[0]);
    List<Status.Node> before;
    try (Debugger cluster = new ClusterClient(addresses)) {
      before = cluster.status().nodes();
    }
    before.forEach(ManyRuns::print);
    Address victim = first(before, node -> !node.jobs().isEmpty());
    Address standby = first(before, node -> node.jobs().isEmpty());
    Path pid = Path.of(arguments[1], "node-" + (addresses.indexOf(victim) + 1) + ".pid");
    try (Debugger cluster = new ClusterClient(List.of(standby))) {
      long killedNanos = System.nanoTime();
      ProcessHandle.of(Long.parseLong(Files.readString(pid).strip()))
          .orElseThrow()
          .destroyForcibly();
      awaitLevel(cluster, standby, "steps in", killedNanos);
      TimeUnit.NANOSECONDS.sleep(killedNanos + ABSENCE.toNanos() - System.nanoTime());

      long startedNanos = System.nanoTime();
      Process up =
          new ProcessBuilder(arguments[2], "cluster", "up", "--dir", arguments[1])
              .inheritIO()
              .start();
      awaitLevel(cluster, victim, "returns", startedNanos);
      up.waitFor();
    }
  }

  private static Address first(List<Status.Node> nodes, Predicate<Status.Node> test) {
    return Address.parse(nodes.stream().filter(test).findFirst().orElseThrow().address());
  }

  private static void awaitLevel(Debugger cluster, Address address, String what, long sinceNanos)
      throws InterruptedException {
    while (cluster.status().nodes().stream().noneMatch(node -> isLevel(node, address))) {
      Thread.sleep(POLL.toMillis());
    }
    System.out.printf(
        "The node that %s was level after %.1f s%n", what, (System.nanoTime() - sinceNanos) / 1e9);
  }

  private static boolean isLevel(Status.Node node, Address address) {
    return Address.parse(node.address()).equals(address)
        && node.missingCopies() == 0
        && !node.jobs().isEmpty()
        && node.jobs().stream().noneMatch(Status.Job::behind);
  }
}
