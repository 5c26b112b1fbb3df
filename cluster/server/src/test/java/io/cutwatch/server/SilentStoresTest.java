package io.cutwatch.server;

import static io.cutwatch.node.Patience.eventually;
import static org.assertj.core.api.Assertions.assertThat;

import io.cutwatch.api.HttpNode;
import io.cutwatch.api.RunFinish;
import io.cutwatch.api.RunStart;
import io.cutwatch.api.Status;
import io.cutwatch.api.StoredHistory;
import io.cutwatch.model.HistoryIds;
import io.cutwatch.model.WatchSpec;
import io.cutwatch.node.peers.RemotePeer;
import io.cutwatch.os.Directories;
import io.cutwatch.os.OwnerOnly;
import io.cutwatch.probe.Probe;
import io.cutwatch.server.NodeConfig.Start;
import io.cutwatch.wire.Address;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Nodes that the status names as holders go away, while two processes keep breaking a lock. */
@Tag("slow")
@Timeout(300)
class SilentStoresTest {
  private static final String RUN = "run";

  @TempDir Path root;

  private final List<Path> mounts = new ArrayList<>();
  private TestCluster cluster;
  private List<Probe> probes = List.of();
  private int planted;

  @AfterEach
  void stopAll() throws IOException, InterruptedException {
    probes.forEach(Probe::close);
    cluster.close();
    for (Path mount : mounts) {
      run("umount", "--lazy", mount.toString());
    }
  }

  @Test
  void standInsCarryARunWhileAllItsHoldersAreDownAndHandItOverAfterARestart() throws Exception {
    begin(TestCluster.inZones(root, 7, 0));
    List<String> holders = group().holders();
    holders.subList(0, 2).forEach(holder -> cluster.stop(node(holder)));
    plant();
    eventually("two stand in", () -> group().standIns().size() >= 2);
    // The ledger may lose its majority with the third, but confirming needs none.
    cluster.stop(node(holders.get(2)));
    breakALock();
    cluster.awaitFreedSpools();
    eventually("three stand in", () -> storesWithBytesBesides(holders) >= 3);
    cluster.stopShipper();

    for (int node = 0; node < 7; node++) {
      if (!holders.contains(cluster.addresses.get(node).toString())) {
        cluster.stop(node);
      }
    }
    for (int node = 0; node < 7; node++) {
      cluster.start(node, Start.RESTART);
    }

    awaitDetections();
    eventually("the status names all three", () -> group().standIns().size() >= 3);
    cluster.startShipper();
    finishWithNothingLost();
    cluster.client.deleteRun(RUN);
    eventually("no store has the run", () -> groups().findAny().isEmpty() && hasNoSegment());
  }

  @Test
  void aStandInHandsItsBytesOverBeforeItLeaves() throws Exception {
    begin(TestCluster.inZones(root, 6, 0));
    List<String> holders = group().holders();
    holders.subList(0, 2).forEach(holder -> cluster.stop(node(holder)));
    plant();
    eventually("two stand in", () -> group().standIns().size() >= 2);
    String standIn = group().standIns().get(0);
    cluster.start(node(holders.get(0)), Start.RESTART);
    awaitRoomForOneMoreFailure();

    cluster.client.removeMember(Address.parse(standIn));
    cluster.client.removeMember(Address.parse(holders.get(1)));

    plant();
    finishWithNothingLost();
  }

  @Test
  void theCopiesOfNodesThatStayDeadAreMadeAgain() throws Exception {
    Duration patience = Duration.ofSeconds(12);
    begin(TestCluster.withPatience(root, 7, patience));
    List<String> first = group().holders();
    first.subList(0, 2).forEach(holder -> cluster.stop(node(holder)));
    plant();

    Thread.sleep(patience.toMillis());
    eventually("both are absent", () -> placement().absent().containsAll(first.subList(0, 2)));
    assertThat(group().holders()).hasSize(3).doesNotContainAnyElementsOf(first.subList(0, 2));
    awaitAllCopies();
    awaitRoomForOneMoreFailure();
    cluster.stop(node(first.get(2)));

    plant();
    finishWithNothingLost();
  }

  @Test
  void aClusterThatIsGivenZonesSurvivesTheLossOfOneWithItsDisks() throws Exception {
    begin(TestCluster.inZones(root, 6, 0));
    assertThat(placement().survivesZoneLoss()).isNull();
    cluster.zones = 3;
    for (int node = 0; node < 6; node++) {
      cluster.stop(node);
    }
    for (int node = 0; node < 6; node++) {
      cluster.start(node, Start.RESTART);
    }
    eventually("it would survive", () -> Boolean.TRUE.equals(placement().survivesZoneLoss()));
    plant();
    awaitAllCopies();
    List<String> holders = group().holders();
    assertThat(placement().zones().values())
        .hasSize(3)
        .allSatisfy(zone -> assertThat(zone).filteredOn(holders::contains).hasSize(1));

    for (String lost : placement().zones().values().iterator().next()) {
      cluster.stop(node(lost));
      Directories.deleteTree(cluster.directory(node(lost)));
    }

    plant();
    assertThat(placement().survivesZoneLoss()).isFalse();
    finishWithNothingLost();
  }

  /** The holders have the start of each history and cannot fetch the rest, so no node has all. */
  @Test
  @Tag("root")
  void aRunWhoseHoldersFillUpIsReadCheckedAgainAndExplained() throws Exception {
    for (int node = 0; node < 5; node++) {
      Path store = root.resolve("node-" + node + "/store");
      Files.createDirectories(store, OwnerOnly.DIRECTORY);
      assertThat(run("mount", "-t", "tmpfs", "-o", "mode=700,size=8M", "disk", store.toString()))
          .isZero();
      mounts.add(store);
    }
    begin(TestCluster.inZones(root, 5, 0));
    List<String> holders = group().holders();
    for (String holder : holders) {
      run("cp", "/dev/zero", mounts.get(node(holder)).resolve("ballast").toString());
    }
    for (int locks = 0; locks < 2_000; locks++) {
      probes.get(0).keyedFlag("lock").set("own-" + locks, true);
    }
    plant();
    assertThat(cluster.client.status().nodes())
        .filteredOn(node -> holders.contains(node.address()))
        .allMatch(node -> node.problems().toString().contains("No space"));

    cluster.client.addWatches(
        RUN, List.of(new WatchSpec("late", "lock[$k]@b AND lock[$k]@a", null)));
    finishWithNothingLost();

    assertThat(cluster.client.detections(RUN, "late", 0, 100)).hasSize(planted);
    assertThat(cluster.client.explainDetection(RUN, 2, List.of()).excerpt().lanes()).hasSize(2);
  }

  /** Some of these runs are checked on no holder. A verifier reads in just this order. */
  @Test
  void theBytesOfADetectionAreListedAsSoonAsItIs() throws Exception {
    cluster = TestCluster.inZones(root, 7, 0);
    cluster.startShipper();
    for (int i = 0; i < 20; i++) {
      String run = "run-" + i;
      cluster.client.startRun(run, RunStart.watching(List.of(new WatchSpec("w", "f[$k]@a", null))));
      try (Probe probe = cluster.probe(run, "a")) {
        long before = 0;
        for (int key = 1; key <= 3; key++) {
          int count = key;
          probe.keyedFlag("f").set("k".repeat(100) + key, true);
          eventually(
              "it is detected", () -> cluster.client.detections(run, null, 0, 9).size() == count);
          long listed =
              cluster.client.histories(run).stream().mapToLong(StoredHistory::length).sum();
          assertThat(listed).isGreaterThan(before + 100);
          before = listed;
        }
      }
    }
  }

  @Test
  void theStatusSaysWhyTwoZonesAreTooFew() {
    cluster = TestCluster.inZones(root, 3, 2);
    eventually(
        "both risks are named",
        () ->
            placement()
                .zoneRisks()
                .equals(
                    List.of(
                        "zone zone-0 has too many of the copies of 64 of 64 groups",
                        "without zone zone-0, 1 of 3 voters would answer")));
  }

  private void begin(TestCluster started) throws InterruptedException {
    cluster = started;
    cluster.startShipper();
    var broken = new WatchSpec("broken", "lock[$k]@a AND lock[$k]@b", null);
    var never = new WatchSpec("never", "safe@a AND safe@b", null);
    cluster.client.startRun(RUN, RunStart.watching(List.of(broken, never)));
    eventually("five vote", () -> voters() == 5);
    probes = List.of(cluster.probe(RUN, "a"), cluster.probe(RUN, "b"));
    probes.forEach(probe -> probe.flag("safe"));
    plant();
    eventually("the status lists the group", () -> groups().findAny().isPresent());
  }

  private void plant() {
    breakALock();
    awaitDetections();
  }

  private void breakALock() {
    planted++;
    probes.forEach(probe -> probe.keyedFlag("lock").set("key-" + planted, true));
  }

  private void awaitDetections() {
    eventually(
        "it is detected", () -> cluster.client.detections(RUN, null, 0, 100).size() == planted);
  }

  private void finishWithNothingLost() {
    probes.forEach(Probe::close);
    cluster.client.finishRun(RUN, RunFinish.of(List.of("a", "b")));
    assertThat(cluster.finalReport(RUN).watches()).allMatch(watch -> watch.gaps().isEmpty());
    assertThat(cluster.run(RUN).facts().listed()).hasSize(2);
    for (var listed : cluster.run(RUN).facts().listed()) {
      var whole =
          new StoredHistory(HistoryIds.format(listed.history()), listed.process(), listed.length());
      eventually("it is stored whole", () -> cluster.client.histories(RUN).contains(whole));
      assertThat(cluster.client.readHistory(RUN, listed.history(), 0, (int) listed.length()))
          .hasSize((int) listed.length());
    }
  }

  /** It asks each node for itself, since there is no status without a majority. */
  private long storesWithBytesBesides(List<String> stopped) {
    return cluster.addresses.stream()
        .filter(node -> !stopped.contains(node.toString()))
        .map(node -> new RemotePeer(new HttpNode(node, null)).inventory())
        .filter(inventory -> !inventory.storedGroups().isEmpty())
        .count();
  }

  private void awaitAllCopies() {
    eventually(
        "no copy is missing",
        () ->
            cluster.client.status().nodes().stream()
                .allMatch(
                    node ->
                        !node.up() || (node.missingCopies() == 0 && node.problems().isEmpty())));
  }

  private void awaitRoomForOneMoreFailure() {
    eventually("four voters answer", () -> voters() >= 4);
  }

  private long voters() {
    return cluster.client.status().nodes().stream().filter(Status.Node::voter).count();
  }

  private boolean hasNoSegment() {
    try (Stream<Path> files = Files.walk(root)) {
      return files.noneMatch(file -> file.toString().contains("/store/run-"));
    } catch (IOException | UncheckedIOException justDeleted) {
      return false;
    }
  }

  private Status.Placement placement() {
    return cluster.client.status().placement();
  }

  private Stream<Status.Group> groups() {
    return placement().groups().stream();
  }

  /** The histories of one host share it. */
  private Status.Group group() {
    return groups().findFirst().orElseThrow();
  }

  private static int run(String... command) throws IOException, InterruptedException {
    return new ProcessBuilder(command).start().waitFor();
  }

  private int node(String address) {
    return cluster.addresses.indexOf(Address.parse(address));
  }
}
