package io.cutwatch.server;

import static io.cutwatch.api.Verdict.INCOMPLETE;
import static io.cutwatch.node.Patience.PATIENCE;
import static io.cutwatch.node.Patience.eventually;
import static org.assertj.core.api.Assertions.assertThat;

import io.cutwatch.api.RunFinish;
import io.cutwatch.api.RunStart;
import io.cutwatch.api.Status;
import io.cutwatch.api.WatchReport;
import io.cutwatch.model.Gap;
import io.cutwatch.model.Projects;
import io.cutwatch.model.WatchSpec;
import io.cutwatch.probe.Probe;
import io.cutwatch.shipper.Shipper;
import io.cutwatch.shipper.ShipperConfig;
import io.cutwatch.wire.Address;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** One real node, and shippers whose names and spools a test chooses. */
@Timeout(180)
abstract class HostFixture {
  static final String RUN = "soak";
  static final WatchSpec SPLIT = new WatchSpec("split", "leader@a AND leader@b", null);

  @TempDir Path root;
  TestCluster cluster;

  private final List<Shipper> shippers = new ArrayList<>();

  @BeforeEach
  void foundCluster() {
    cluster = new TestCluster(root.resolve("first"), 1, null);
  }

  @AfterEach
  void stopAll() {
    shippers.forEach(Shipper::close);
    cluster.close();
  }

  void replaceCluster() {
    stopAll();
    cluster = new TestCluster(root.resolve("second"), 1, null);
  }

  Shipper ship(String host, String spool) throws InterruptedException {
    return ship(host, Projects.NONE, spool);
  }

  Shipper ship(String host, String project, String spool) throws InterruptedException {
    List<Address> stores = cluster.addresses.stream().map(Address::store).toList();
    var shipper =
        Shipper.start(new ShipperConfig(host, project, root.resolve(spool), stores, null, null));
    shippers.add(shipper);
    if (!shipper.awaitReady(PATIENCE)) {
      throw new IllegalStateException("the shipper has not registered");
    }
    return shipper;
  }

  void start(String run) {
    cluster.client.startRun(run, new RunStart(List.of("a", "b"), List.of(), List.of(SPLIT)));
  }

  Probe open(String run, String spool, String process) {
    return Probe.builder(process).run(run).spool(root.resolve(spool)).open();
  }

  /** One life of a process, which hears from nobody. */
  void live(String run, String spool, String process, boolean leads) {
    try (Probe probe = open(run, spool, process)) {
      probe.flag("leader").set(leads);
    }
  }

  /** Histories that fill the roster, and show no overlap by themselves. */
  void liveHarmlessly(String run, String spool) {
    live(run, spool, "a", true);
    live(run, spool, "b", false);
  }

  void finish(String run) {
    cluster.client.finishRun(run, RunFinish.of(null));
  }

  WatchReport finalWatch(String run) {
    eventually(
        "no gap is merely late",
        () -> cluster.finalReport(run).watches().get(0).gaps().stream().allMatch(Gap::lost));
    return cluster.finalReport(run).watches().get(0);
  }

  void awaitHistories(String run, int count) {
    eventually("the histories are stored", () -> cluster.client.histories(run).size() == count);
  }

  /** Waits until the run lacks the lists of just so many spools. */
  void awaitListsBut(String run, int missing) {
    eventually(
        "the others have listed",
        () -> cluster.ledger(0).view().awaitedHosts(run).size() <= missing);
  }

  Status.Host host(String name) {
    return cluster.client.status().hosts().stream()
        .filter(host -> host.name().equals(name))
        .findAny()
        .orElseThrow();
  }

  boolean hasNoMarks() {
    String[] runs = root.resolve("spool/unshipped").toFile().list();
    return runs != null && runs.length == 0;
  }

  static void assertLostOnlyThrough(WatchReport watch, String cause) {
    assertThat(watch.verdict()).isEqualTo(INCOMPLETE);
    assertThat(watch.gaps()).extracting(Gap::reason).singleElement().asString().contains(cause);
  }

  static void copy(Path from, Path to) throws IOException, InterruptedException {
    if (new ProcessBuilder("cp", "-a", from.toString(), to.toString()).start().waitFor() != 0) {
      throw new IOException("cannot copy " + from);
    }
  }
}
