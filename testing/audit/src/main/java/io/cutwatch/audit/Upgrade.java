package io.cutwatch.audit;

import static io.cutwatch.audit.Findings.Promise.EARLIEST_CUT;
import static io.cutwatch.audit.Findings.Promise.EXACT_CLOCKS;
import static io.cutwatch.audit.Findings.Promise.GAPS_NAMED;
import static io.cutwatch.audit.Findings.Promise.NEVER_DROPPED;
import static io.cutwatch.audit.Findings.Promise.RIGHT_VERDICT;
import static java.util.Objects.requireNonNull;

import io.cutwatch.audit.Expectations.Stretch;
import java.nio.file.Files;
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

  /** The jars of both releases before 0.3.0 have the version 0.1.0. */
  static boolean hasOldStamps() {
    return RELEASE != null && Files.exists(Path.of(RELEASE, "lib", "cutwatch-probe-0.1.0.jar"));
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

  /** Most processes keep the old probe. One restarts with the new, and inherits the old's clock. */
  void mixProbes() throws Exception {
    if (hasOldStamps()) {
      stage.expected.knownIssue =
          new KnownIssue(
              "a probe before 0.3.0 cannot read a later one's stamps",
              Set.of(NEVER_DROPPED, GAPS_NAMED, RIGHT_VERDICT, EARLIEST_CUT, EXACT_CLOCKS));
    }
    beginWithRelease();
    upgrade();
    new HostFaults(stage).restart("app-e", 0);
    new NodeFaults(stage).wipe(cluster.leader());
    cluster.awaitHealth();
    stage.pass(2);
  }

  /**
   * One process gets the new probe, whose stamps the others cannot read. They must have gaps, and
   * it must have none.
   */
  void mixUnreadableStamps() throws Exception {
    beginWithRelease();
    upgrade();
    long from = Time.micros();
    List<Life> old = Stage.NAMES.stream().map(stage::life).toList();
    new HostFaults(stage).restart("app-e", 0);
    old.forEach(life -> stage.unreadable.put(life.id(), Set.of(stage.life("app-e").id())));
    stage.expected.hidden.add(Stretch.of(from, Long.MAX_VALUE, Set.of()));
    Stage.NAMES.stream()
        .filter(name -> !name.equals("app-e"))
        .forEach(stage.expected.doubters::add);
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
      holders += Disks.files(node, Disks.OLD_HISTORIES + "|" + Disks.HISTORIES).isEmpty() ? 0 : 1;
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
