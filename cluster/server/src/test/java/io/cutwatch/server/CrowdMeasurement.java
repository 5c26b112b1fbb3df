package io.cutwatch.server;

import io.cutwatch.api.ClusterClient;
import io.cutwatch.api.Debugger;
import io.cutwatch.api.RunFinish;
import io.cutwatch.api.RunStart;
import io.cutwatch.api.Status;
import io.cutwatch.api.WatchReport;
import io.cutwatch.launch.LocalCluster;
import io.cutwatch.model.WatchSpec;
import io.cutwatch.os.Directories;
import io.cutwatch.probe.Probe;
import io.cutwatch.shipper.Shipper;
import io.cutwatch.shipper.ShipperConfig;
import io.cutwatch.wire.Address;
import java.io.IOException;
import java.io.InputStream;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/**
 * Times the control plane under many hosts with short histories; not a test. Its arguments are the
 * numbers of nodes and hosts. The nodes are processes, and the shippers all run in this one.
 */
final class CrowdMeasurement {
  private static final int PROCESSES_PER_HOST = 10;
  private static final int WATCHES = 200;
  private static final Duration PATIENCE = Duration.ofSeconds(60);

  private final Path root;
  private final LocalCluster cluster;
  private final Debugger debugger;
  private final List<String> hosts;
  private final List<String> roster;
  private final List<Shipper> shippers = new ArrayList<>();

  private CrowdMeasurement(Path root, LocalCluster cluster, int hostCount) {
    this.root = root;
    this.cluster = cluster;
    debugger = new ClusterClient(cluster.addresses(), null, PATIENCE);
    hosts = IntStream.range(0, hostCount).mapToObj(i -> "host-" + i).toList();
    roster = IntStream.range(0, hostCount * PROCESSES_PER_HOST).mapToObj(i -> "p" + i).toList();
  }

  public static void main(String[] args) throws Exception {
    Path root = Files.createTempDirectory("crowd");
    long start = System.nanoTime();
    LocalCluster cluster = LocalCluster.start(root.resolve("nodes"), Integer.parseInt(args[0]));
    System.out.printf("the nodes were ready in %.1f s%n", (System.nanoTime() - start) / 1e9);
    var measurement = new CrowdMeasurement(root, cluster, Integer.parseInt(args[1]));
    try {
      measurement.everybodyComes();
      measurement.nobodyComes();
    } finally {
      measurement.stopShippers();
      cluster.stop();
      Directories.deleteTree(root);
    }
  }

  private void everybodyComes() throws Exception {
    time("idle for 5 s", () -> idle(5_000));
    debugger.startRun("full", new RunStart(roster, List.of(), watches()));
    for (int i = 0; i < roster.size(); i++) {
      Path spool = root.resolve(hosts.get(i / PROCESSES_PER_HOST));
      try (Probe probe = Probe.builder(roster.get(i)).run("full").spool(spool).open()) {
        probe.flag("never");
        probe.flag("up").set(true);
      }
    }
    time("status, before any process", () -> processesIn(debugger.status()));
    time("the page's report, likewise", () -> bytesOf("/api/report?run=full&limit=0&gaps=20"));
    time("shippers register", this::startShippers);
    time(
        "a cut of all processes",
        () -> until(() -> !debugger.detections("full", null, 0, 1).isEmpty()));
    stopShippers();
    time("shippers return", this::startShippers);
    for (int i = 0; i < 2; i++) {
      time("status", () -> processesIn(debugger.status()));
      time("metrics", () -> bytesOf("/metrics"));
    }
    time("finish", () -> finish("full"));
    System.out.println(
        debugger.report("full", 0).watches().stream()
            .collect(Collectors.groupingBy(WatchReport::verdict, Collectors.counting())));
    stopShippers();
  }

  /** Every watch then has a gap for every process. */
  private void nobodyComes() throws Exception {
    debugger.startRun("empty", new RunStart(roster, List.of(), watches(), true));
    time("finish with all processes missing", () -> finish("empty"));
    time("status, likewise", () -> debugger.status().runs().size() + " runs");
  }

  private static List<WatchSpec> watches() {
    List<WatchSpec> watches = new ArrayList<>(List.of(new WatchSpec("all", "ALL up@*", null)));
    for (int i = 1; i < WATCHES; i++) {
      String others = i % 40 == 0 ? "ALL up@p1*" : "up@p" + i % PROCESSES_PER_HOST;
      watches.add(new WatchSpec("w" + i, "never@p0 AND " + others, null));
    }
    return watches;
  }

  private String startShippers() throws InterruptedException {
    List<Address> stores = cluster.addresses().stream().map(Address::store).toList();
    shippers.addAll(
        hosts.parallelStream()
            .map(
                host ->
                    Shipper.start(new ShipperConfig(host, root.resolve(host), stores, null, null)))
            .toList());
    int ready = 0;
    for (Shipper shipper : shippers) {
      ready += shipper.awaitReady(PATIENCE) ? 1 : 0;
    }
    return ready + " ready";
  }

  private void stopShippers() {
    shippers.parallelStream().forEach(Shipper::close);
    shippers.clear();
  }

  private String finish(String run) {
    debugger.finishRun(run, RunFinish.of(null));
    return debugger.awaitVerdicts(run, PATIENCE) ? "settled" : "NOT SETTLED";
  }

  private static String processesIn(Status status) {
    return "%d processes, %d hosts connected, %d nodes up"
        .formatted(
            status.runs().get(0).processes().size(),
            status.hosts().stream().filter(Status.Host::connected).count(),
            status.nodes().stream().filter(Status.Node::up).count());
  }

  private String bytesOf(String target) throws IOException {
    URI uri = URI.create("http://" + cluster.addresses().get(0) + target);
    try (InputStream body = uri.toURL().openStream()) {
      return body.readAllBytes().length + " bytes";
    }
  }

  private static String until(Callable<Boolean> condition) throws Exception {
    long start = System.nanoTime();
    while (!condition.call()) {
      if (System.nanoTime() - start > PATIENCE.toNanos()) {
        return "NOT SEEN";
      }
      idle(50);
    }
    return "seen";
  }

  private static String idle(long millis) throws InterruptedException {
    Thread.sleep(millis);
    return "";
  }

  private void time(String what, Callable<String> step) throws Exception {
    double cpuBefore = nodesCpuSeconds();
    long start = System.nanoTime();
    String outcome;
    try {
      outcome = step.call();
    } catch (IOException | RuntimeException e) {
      outcome = "FAILED: " + e;
    }
    System.out.printf(
        "%-34s %6.2f s, nodes' CPU %6.2f s  %s%n",
        what, (System.nanoTime() - start) / 1e9, nodesCpuSeconds() - cpuBefore, outcome);
  }

  private double nodesCpuSeconds() throws IOException {
    Duration total = Duration.ZERO;
    for (int node = 0; node < cluster.addresses().size(); node++) {
      total =
          total.plus(cluster.process(node).orElseThrow().info().totalCpuDuration().orElseThrow());
    }
    return total.toMillis() / 1e3;
  }
}
