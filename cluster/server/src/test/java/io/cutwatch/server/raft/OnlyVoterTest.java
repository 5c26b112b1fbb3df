package io.cutwatch.server.raft;

import static org.assertj.core.api.Assertions.assertThat;

import io.cutwatch.api.LedgerOutlook;
import io.cutwatch.os.Directories;
import io.cutwatch.server.raft.admission.RaftLedgerConfig;
import io.cutwatch.wire.Address;
import java.io.IOException;
import java.nio.file.Files;
import java.util.List;
import java.util.UUID;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A disk of a cluster of one or two voters comes back, and the cluster may have grown since. */
@Tag("slow")
class OnlyVoterTest extends ClusterFixture {
  @Test
  void aFounderWhoseMemoryShowsItsDiskToBeOldWaits() throws IOException {
    foundAloneAndGrow(3);
    cluster.stop(0, 1, 2);
    cluster.restore(0);

    cluster.start(0, false);

    assertWaitsForTheOthers();
  }

  @Test
  void afterARebootItWaitsForItsPeersAndNamesThemBeforeAForce() throws IOException {
    foundAloneAndGrow(3);
    cluster.stop(0, 1, 2);
    cluster.restore(0);
    cluster.reboot(0);

    cluster.start(0, false, List.of(cluster.address(1)));

    assertThat(cluster.outlook(0).otherVoters())
        .containsExactly(new LedgerOutlook.Voter(cluster.address(1).toString(), false, null));
    assertWaitsForTheOthers();
  }

  @Test
  void aBackupFromJustAfterAForceWaitsForTheMembers() throws IOException {
    cluster.found(3);
    IntStream.range(0, 3).forEach(cluster::seated);
    IntStream.range(0, 3).forEach(cluster::assertComplete);
    cluster.stop(1, 2);
    cluster.until(() -> cluster.node(0).status().leader() == null);
    try (var unused = cluster.pretendEmpty(1);
        var unusedToo = cluster.pretendEmpty(2)) {
      cluster.force(0);
      cluster.assertComplete(0);
    }
    cluster.backUp(0);
    cluster.start(0, false);
    for (int node : List.of(1, 2)) {
      cluster.wipe(node);
    }
    grow(3);
    cluster.stop(0, 1, 2);
    cluster.restore(0);
    cluster.reboot(0);

    cluster.start(0, false, List.of());

    assertWaitsForTheOthers();
  }

  /** With four nodes, it has lost its vote by the time that it returns. */
  @ParameterizedTest
  @ValueSource(ints = {3, 4})
  void aFounderThatKnowsOfNobodyHearsOfTheRunningCluster(int nodes) throws IOException {
    foundAloneAndGrow(nodes);
    cluster.stop(0);
    cluster.seated(nodes - 1);
    cluster.record(1, 10);
    cluster.restore(0);
    cluster.reboot(0);

    cluster.start(0, false);

    cluster.assertComplete(0);
  }

  @Test
  void ifNothingShowedThatTheDiskWasOldTheSecondLedgerIsReported() throws IOException {
    foundAloneAndGrow(4);
    cluster.stop(0);
    cluster.seated(3);
    cluster.restore(0);
    cluster.reboot(0);
    Address hidden = cluster.address(4);
    var config =
        new RaftLedgerConfig(
            cluster.address(0), hidden, cluster.directory(0), false, List.of(), null);
    try (var founder = RaftLedger.start(config)) {
      cluster.done(founder.barrier());
    }

    cluster.startCutOffWhile(0, () -> true);

    cluster.until(
        () -> cluster.node(cluster.leader(1)).status().waitingFor().contains("two ledgers"));
    cluster.assertComplete(1);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aClusterThatHasShrunkToOneNodeStartsByItselfAfterAReboot(boolean upgraded)
      throws IOException {
    cluster.found(3);
    IntStream.range(0, 3).forEach(cluster::seated);
    for (int node : List.of(1, 2)) {
      cluster.leave(0, node);
    }
    cluster.record(0, 10);
    cluster.stop(0);
    cluster.reboot(0);
    if (upgraded) {
      Files.delete(cluster.directory(0).resolve("members"));
    }

    cluster.start(0, false);

    cluster.assertComplete(0);
  }

  @Test
  void aCopyDoesNotBelieveThatItsPeersHaveLeft() throws IOException {
    cluster.found(3);
    IntStream.range(0, 3).forEach(cluster::seated);
    for (int node : List.of(1, 2)) {
      cluster.leave(0, node);
      Directories.deleteTree(cluster.directory(node));
    }
    cluster.backUp(0);
    cluster.start(0, false);
    grow(3);
    cluster.stop(0, 1, 2);
    cluster.restore(0);
    cluster.reboot(0);

    cluster.start(0, false);

    assertWaitsForTheOthers();
  }

  @Test
  void twoOldDisksOfFiveDoNotVouchForEachOther() throws IOException {
    List<Address> all = IntStream.range(0, 5).mapToObj(cluster::address).toList();
    cluster.found(2);
    for (int node : List.of(0, 1)) {
      cluster.seated(node);
    }
    for (int node : List.of(0, 1)) {
      cluster.backUp(node);
      cluster.start(node, false);
      cluster.seated(node);
    }
    for (int node : List.of(2, 3, 4)) {
      cluster.enrol(0, cluster.address(node));
      cluster.start(node, false);
    }
    IntStream.range(0, 5).forEach(cluster::seated);
    cluster.record(0, 10);
    IntStream.range(0, 5).forEach(cluster::assertComplete);
    cluster.stop(0, 1, 2, 3, 4);
    for (int node : List.of(0, 1)) {
      cluster.restore(node);
      cluster.reboot(node);
    }

    cluster.start(0, false, all);
    cluster.start(1, false, all);

    cluster.assertStalled(0, 1);
    assertThat(cluster.outlook(0).otherVoters()).hasSize(4);
    IntStream.range(2, 5).forEach(node -> cluster.start(node, false, all));
    IntStream.range(0, 5).forEach(cluster::assertComplete);
  }

  @Test
  void aLedgerNamesAStrangerWhoseCommitsItLacksUntilAUserGivesThemUp() throws IOException {
    letTheFoundersOldDiskGoOn();

    cluster.assertStartKeepsLostEntries(1);

    cluster.stop(0, 1);
    cluster.done(cluster.start(0, false).barrier());
    assertThat(cluster.node(0).view().strays()).containsExactly(cluster.address(1).toString());
    cluster.node(0).removeNode(UUID.randomUUID(), cluster.address(1), () -> {});
    assertThat(cluster.node(0).view().strays()).isEmpty();
  }

  @Test
  void aMemberStillSpeaksOfItsLostCommitsAfterARestart() throws IOException {
    letTheFoundersOldDiskGoOn();
    cluster.assertStartKeepsLostEntries(1);
    cluster.enrol(0, cluster.address(1));
    assertThat(cluster.node(0).view().strays()).isEmpty();

    cluster.stop(1);
    cluster.start(1, false);

    cluster.until(() -> cluster.node(1).status().waitingFor().contains("the cluster has lost"));
    Directories.deleteTree(cluster.setAside(1));
    assertThat(cluster.node(1).status().waitingFor()).doesNotContain("the cluster has lost");
  }

  private void letTheFoundersOldDiskGoOn() throws IOException {
    foundAloneAndGrow(3);
    cluster.assertStored(1);
    cluster.stop(0, 1, 2);
    cluster.restore(0);
    cluster.reboot(0);
    cluster.done(cluster.start(0, false).barrier());
  }

  @Test
  void aPairStartsByItselfThoughOneJoinedAfterItsPeersHadLeft() throws IOException {
    cluster.found(3);
    IntStream.range(0, 3).forEach(cluster::seated);
    for (int node : List.of(1, 2)) {
      cluster.leave(0, node);
    }
    cluster.enrol(0, cluster.address(3));
    cluster.start(3, false);
    cluster.record(0, 10);
    cluster.assertStored(3);
    cluster.until(() -> cluster.rememberedMembers(3).contains(cluster.address(3)));
    cluster.stop(0, 3);
    for (int node : List.of(0, 3)) {
      cluster.reboot(node);
      cluster.start(node, false);
    }

    cluster.assertComplete(3);
  }

  private void foundAloneAndGrow(int nodes) throws IOException {
    cluster.found(1);
    cluster.backUp(0);
    cluster.start(0, false);
    grow(nodes);
  }

  private void grow(int nodes) {
    for (int node = 1; node < nodes; node++) {
      cluster.enrol(0, cluster.address(node));
      cluster.start(node, false);
      if (node < 3) {
        cluster.seated(node);
      }
    }
    cluster.record(0, 10);
    IntStream.range(0, nodes).forEach(cluster::assertComplete);
  }

  private void assertWaitsForTheOthers() {
    cluster.assertStalled(0);
    assertThat(cluster.node(0).status().waitingFor()).contains("cluster force");
    cluster.start(1, false);
    cluster.start(2, false);
    IntStream.range(0, 3).forEach(cluster::assertComplete);
  }
}
