package io.cutwatch.server.raft;

import static org.assertj.core.api.Assertions.assertThat;

import io.cutwatch.api.LedgerOutlook;
import io.cutwatch.server.raft.log.Eras;
import java.io.IOException;
import java.util.Objects;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Nested;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The disks that are left are no majority of the voters that the best of them names. */
@Tag("slow")
class LostMajorityTest extends ClusterFixture {
  @ParameterizedTest
  @ValueSource(ints = {3, 5})
  void theDisksThatAreLeftGoOnAtAUsersWordAndNoSooner(int nodes) throws IOException {
    found(nodes);
    int[] lost = IntStream.range(nodes / 2, nodes).toArray();
    cluster.stop(lost);
    for (int node : lost) {
      startEmpty(node);
    }
    // The empty nodes repeat what any of the others still believes of the old leader.
    IntStream.range(0, nodes / 2).forEach(this::awaitNoLeader);
    cluster.assertStalled(lost);

    for (int node = 0; node < nodes / 2; node++) {
      awaitNoLeader(node);
      cluster.force(node);
    }

    assertWhole(nodes);
    cluster.stop(0);
    cluster.record(1, 10);
    cluster.start(0, false);
    cluster.assertComplete(0);
  }

  @Test
  void aDiskThatIsForcedWaitsForAVoterThatIsOnlyAway() throws IOException {
    commitWithoutNode0();
    startEmpty(1);
    cluster.start(0, false);
    cluster.force(0);
    awaitWaiting(0, "[" + cluster.address(2) + "] to answer");
    cluster.assertStalled(0, 1);

    cluster.start(2, false);

    assertWhole(3);
  }

  /** Each voter has a new identity after its backup, as it has if it was down for long. */
  @Test
  void ofBackupsThatShareNoMajorityTheLatestGoesOn() throws IOException {
    found(3);
    for (int node : new int[] {0, 1}) {
      cluster.backUp(node);
      startEmpty(node);
      cluster.record(node, 10);
      assertWhole(3);
    }
    cluster.backUp(2);
    cluster.stop(0, 1);
    for (int node = 0; node < 3; node++) {
      TestCluster.copy(cluster.backup(node), cluster.directory(node));
    }
    cluster.start(2, false);
    awaitWaiting(2, "a majority");
    for (int node : new int[] {0, 1}) {
      cluster.start(node, false);
      cluster.force(node);
    }
    awaitWaiting(1, cluster.address(2) + ", which has the best log");
    cluster.assertStalled(0, 1, 2);

    cluster.force(2);

    assertWhole(3);
  }

  @Test
  void aBetterBackupThatIsKnownToBeOldIsNotPassedOver() throws IOException {
    found(3);
    String better = cluster.seated(1);
    cluster.backUp(0);
    cluster.record(1, 10);
    cluster.assertStored(1);
    cluster.backUp(1);
    cluster.stop(2);
    cluster.witness(1, better, 1_000);
    startEmpty(2);
    cluster.start(1, false);
    awaitWaiting(1, "a leader, elected by");
    cluster.start(0, false);
    cluster.force(0);
    awaitWaiting(0, "the old disk of " + cluster.address(1));
    cluster.assertStalled(0, 1, 2);

    cluster.force(1);

    assertWhole(3);
  }

  @Nested
  class WithCommitsOnTheLostDisksOnly {
    @BeforeEach
    void loseThem() throws IOException {
      commitWithoutNode0();
      TestCluster.copy(cluster.directory(1), cluster.backup(1));
      startEmpty(1);
      startEmpty(2);
      cluster.start(0, false);
      cluster.until(
          () -> cluster.outlook(0).otherVoters().stream().allMatch(LedgerOutlook.Voter::answers));
    }

    @Test
    void theLossIsShownFirstAndAllThatTheThirdDiskHasIsKept() {
      LedgerOutlook outlook = cluster.outlook(0);
      assertThat(outlook.hasMajority()).isFalse();
      assertThat(outlook.otherVoters()).hasSize(2).allMatch(voter -> voter.log() == null);
      cluster.assertStalled(0, 1, 2);

      long era = cluster.force(0);

      for (int node = 0; node < 3; node++) {
        cluster.assertHasFirst(node, 10);
      }
      assertThat(Eras.of(Objects.requireNonNull(cluster.outlook(0).log()).term())).isEqualTo(era);
    }

    @Test
    void aLostDiskThatTurnsUpLaterKeepsItsCommitsAndSaysSo() throws IOException {
      cluster.force(0);
      IntStream.range(0, 3).forEach(cluster::seated);
      cluster.stop(1);
      TestCluster.copy(cluster.backup(1), cluster.directory(1));

      cluster.assertStartKeepsLostEntries(1);
    }
  }

  private void found(int nodes) {
    cluster.found(nodes);
    cluster.record(0, 10);
    assertWhole(nodes);
  }

  private void commitWithoutNode0() {
    found(3);
    cluster.stop(0);
    cluster.record(1, 10);
    cluster.stop(1, 2);
  }

  private void assertWhole(int nodes) {
    IntStream.range(0, nodes).forEach(cluster::seated);
    IntStream.range(0, nodes).forEach(cluster::assertComplete);
    assertThat(cluster.node(0).status().voters()).hasSize(nodes);
  }

  private void awaitNoLeader(int node) {
    cluster.until(() -> cluster.node(node).status().leader() == null);
  }

  private void awaitWaiting(int node, String awaited) {
    cluster.until(() -> cluster.node(node).status().waitingFor().contains(awaited));
  }

  private void startEmpty(int node) throws IOException {
    cluster.wipe(node);
    cluster.start(node, false);
  }
}
