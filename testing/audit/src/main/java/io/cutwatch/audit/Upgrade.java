package io.cutwatch.audit;

import static java.util.Objects.requireNonNull;

import io.cutwatch.audit.Expectations.Gap;
import io.cutwatch.audit.Expectations.Stretch;
import java.nio.file.Path;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Scenarios in which a release writes the spools, stores and ledger, and this build takes over. */
final class Upgrade {
  /** The unpacked archive of the release, if the script was given one. */
  static final @Nullable String RELEASE = System.getenv("AUDIT_RELEASE");

  private final Stage stage;
  private final Cluster cluster;

  Upgrade(Stage stage) {
    this.stage = stage;
    cluster = stage.cluster;
  }

  /** The old probes run on for a while. Then all restart with the new, and inherit their clocks. */
  void duringRun() throws Exception {
    beginWithRelease();
    upgrade();
    stage.pass(2);
    List<Life> old = Stage.NAMES.stream().map(stage::life).toList();
    stage.act("restart every process");
    for (Life life : old) {
      life.kill();
    }
    for (Life life : old) {
      stage.start(life.identity(), life.host());
    }
    stage.pass(1);
    new NodeFaults(stage).wipe(cluster.leader());
    cluster.awaitHealth();
    stage.pass(2);
  }

  /**
   * One process gets the new probe, whose stamps the others cannot read. They must have gaps, and
   * it must have none.
   */
  void mixProbes() throws Exception {
    beginWithRelease();
    upgrade();
    long from = Time.micros();
    List<Life> old = Stage.NAMES.stream().map(stage::life).toList();
    new HostFaults(stage).restart("app-e", 0);
    old.forEach(life -> stage.unreadable.put(life.id(), Set.of(stage.life("app-e").id())));
    stage.expected.hidden.add(Stretch.of(from, Long.MAX_VALUE, Set.of()));
    Stage.NAMES.stream()
        .filter(name -> !name.equals("app-e"))
        .forEach(name -> stage.expected.gaps.add(new Gap(name, "could not be read", true, 0)));
    stage.pass(4);
  }

  void afterRun() throws Exception {
    beginWithRelease();
    stage.finish();
    stage.awaitVerdicts();
    for (Server node : cluster.members()) {
      cluster.recordReport(node);
    }
    upgrade();
  }

  /** Returns when history is both in the stores' files and in their logs. */
  private void beginWithRelease() throws Exception {
    use(Path.of(requireNonNull(RELEASE)));
    stage.begin();
    Time.await("histories have files", this::hasHistoryFiles);
    stage.pass(3);
  }

  private boolean hasHistoryFiles() {
    int holders = 0;
    for (Server node : cluster.members()) {
      holders += Disks.files(node, Disks.OLD_HISTORIES).isEmpty() ? 0 : 1;
    }
    return holders >= 3;
  }

  private void upgrade() throws Exception {
    new NodeFaults(stage)
        .outage(
            () -> {
              stage.pass(2);
              use(null);
              for (Host host : stage.hosts) {
                host.shipper().kill();
                host.startShipper();
              }
            });
    cluster.awaitHealth();
  }

  private void use(@Nullable Path release) {
    cluster.everyNode().forEach(node -> node.use(release));
    stage.hosts.forEach(host -> host.use(release));
  }
}
