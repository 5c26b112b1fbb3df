package io.cutwatch.server.raft;

import static org.assertj.core.api.Assertions.assertThat;

import io.cutwatch.api.LedgerOutlook;
import io.cutwatch.os.Directories;
import io.cutwatch.server.raft.disk.Ballot;
import io.cutwatch.server.raft.disk.MemoryMark;
import io.cutwatch.server.raft.disk.SyncGate;
import io.cutwatch.server.raft.disk.VoteAdmission;
import io.cutwatch.server.raft.disk.VoterDisk;
import io.cutwatch.server.raft.log.PeerState.Standing;
import io.cutwatch.server.raft.log.Position;
import io.cutwatch.server.raft.log.Seat;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Objects;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Disks that are older than they look, while the only voter that could tell is away. */
@Tag("slow")
class RollbackTest extends ClusterFixture {
  private byte[] markOfTheImage = {};

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aDiskSetBackInPlaceWaitsForTheMissingVoter(boolean rebooted) throws IOException {
    commitWithoutNode2ThenSetNode1Back();
    if (rebooted) {
      cluster.reboot(1);
    }
    cluster.start(1, false);
    cluster.start(2, false);
    cluster.assertStalled(1, 2);
    cluster.start(0, false);
    IntStream.range(0, 3).forEach(cluster::assertComplete);
  }

  /** The voter with the only copy lets the old disk in, and stops before it has passed it on. */
  @Test
  void anOldDiskThatWasLetInElectsNobodyWhoLacksWhatItForgot() throws IOException {
    commitWithoutNode2ThenSetNode1Back();
    cluster.reboot(1);
    try (var unused = cluster.pretend(0, Standing.VOTING, new Position(1_000, 1_000));
        var unusedToo = cluster.pretend(2, Standing.OBSERVING, Position.NONE)) {
      cluster.start(1, false);
      cluster.until(() -> cluster.node(1).status().memberId() != null);
    }
    cluster.start(2, false);
    cluster.until(() -> cluster.node(2).status().memberId() != null);
    cluster.assertStalled(1, 2);
  }

  @Test
  void anOldDiskWaitsForAVoterThatHasMoreButCannotStart() throws IOException {
    commitWithoutNode2ThenSetNode1Back();
    cluster.reboot(1);
    Files.delete(cluster.directory(0).resolve("peers"));
    Path scratch = cluster.directory(0).resolve("scratch");
    Directories.deleteTree(scratch);
    Files.createFile(scratch);
    IntStream.range(0, 3).forEach(node -> cluster.start(node, false));
    cluster.until(() -> cluster.node(1).status().waitingFor().contains("to vote first"));
    long since = System.nanoTime();
    while (System.nanoTime() - since < VoteAdmission.PATIENCE.toNanos()) {
      cluster.assertStalled(1, 2);
    }
    cluster.assertStalled(1, 2);
    Files.delete(scratch);
    IntStream.range(0, 3).forEach(cluster::assertComplete);
  }

  @Test
  void aUsersWordDoesNotOutweighTheMark() throws IOException {
    commitWithoutNode2ThenSetNode1Back();
    cluster.start(1, false);
    cluster.force(1);
    cluster.start(2, false);
    cluster.assertStalled(1, 2);
  }

  @Test
  void aVoterWhoseCommitsWereGivenUpByAUsersWordSaysSoAndKeepsThem() throws IOException {
    commitWithoutNode2ThenSetNode1Back();
    cluster.reboot(1);
    cluster.start(1, false);
    cluster.force(1);
    cluster.start(2, false);
    cluster.done(cluster.node(1).barrier());
    Path segment = cluster.files(0, "log_inprogress.*").get(0);
    byte[] committed = Files.readAllBytes(segment);

    // It has no snapshot, so it has shown nothing that was lost, and need not halt.
    cluster.start(0, false).haltIfSetBack();
    cluster.until(() -> cluster.node(0).status().waitingFor().contains("the cluster has lost"));
    cluster.done(cluster.node(0).barrier());
    Path voter = cluster.directory(0).resolve("voter");
    assertThat(cluster.setAside(0).resolve(voter.relativize(segment))).hasBinaryContent(committed);
  }

  /** It told its followers that the entry would commit on arrival, but it never arrived. */
  @Test
  void aLeaderWhoseLastEntryWasNeverCommittedIsNotContradicted() throws IOException {
    Path log = Files.createDirectory(root.resolve("log"));
    new Ballot(1, "self").write(log);
    var mark = new MemoryMark(root);
    mark.begin(Seat.fresh(cluster.address(0)).id(), 0, Position.NONE);
    try {
      var gate = new SyncGate(log, mark, Position.NONE);
      gate.requireApplied(1, 4);
      gate.requireCommitted(1, 5);
      assertThat(mark.logged()).isEqualTo(new Position(1, 5));
      assertThat(mark.committed()).isEqualTo(4);
    } finally {
      mark.end();
    }
  }

  @Test
  void rebootedVotersGoOnOnceTheLostOneAnswersWithAnEmptyDisk() throws IOException {
    foundAndReboot();
    cluster.start(0, false);
    cluster.start(1, false);
    cluster.assertStalled(0, 1);
    assertThat(cluster.node(0).status().waitingFor()).contains(cluster.address(2).toString());
    Directories.deleteTree(cluster.directory(2));
    cluster.start(2, false);
    IntStream.range(0, 3).forEach(cluster::assertComplete);
  }

  @Test
  void rebootedVotersGoOnWithoutTheLostOneAtAUsersWord() throws IOException {
    foundAndReboot();
    for (int node : List.of(0, 1)) {
      cluster.start(node, false);
      cluster.force(node);
    }
    cluster.assertComplete(0);
  }

  /** The last backup has seen the other two disks further on than their backups are. */
  @Test
  void backupsThatWereTakenOneAtATimeAreRestoredAtAUsersWord() throws IOException {
    cluster.found(3);
    IntStream.range(0, 3).forEach(cluster::seated);
    for (int node = 0; node < 3; node++) {
      cluster.record(node, 10);
      IntStream.range(0, 3).forEach(cluster::assertComplete);
      cluster.stop(node);
      TestCluster.copy(cluster.directory(node), root.resolve("backup-" + node));
      cluster.start(node, false);
      cluster.seated(node);
    }
    cluster.stop(0, 1, 2);
    for (int node = 0; node < 3; node++) {
      TestCluster.copy(root.resolve("backup-" + node), cluster.directory(node));
      cluster.start(node, false);
      cluster.force(node);
    }
    IntStream.range(0, 3).forEach(cluster::assertComplete);
  }

  @Test
  void aWordForAVoterThatHasAMajorityIsNotKeptForLater() throws IOException {
    cluster.found(3);
    IntStream.range(0, 3).forEach(cluster::seated);
    cluster.force(0);

    loseAllDisksBut0();

    cluster.assertStalled(0, 1, 2);
  }

  @Test
  void aWordIsUsedOnce() throws IOException {
    cluster.found(3);
    IntStream.range(0, 3).forEach(cluster::assertStored);
    loseAllDisksBut0();
    cluster.force(0);
    IntStream.range(0, 3).forEach(cluster::seated);

    loseAllDisksBut0();

    cluster.assertStalled(0, 1, 2);
  }

  private void loseAllDisksBut0() throws IOException {
    cluster.stop(1, 2);
    for (int node : List.of(1, 2)) {
      cluster.reboot(node);
      Directories.deleteTree(cluster.directory(node));
      cluster.start(node, false);
    }
    cluster.until(() -> cluster.node(0).status().leader() == null);
  }

  /** The disk is as an image would bring it back: just as it was after the word. */
  @Test
  void aWordDoesNotComeBackWithTheDisk() throws IOException {
    foundAndReboot();
    cluster.start(1, false);
    cluster.force(1);
    cluster.stop(1);
    // An earlier release took this file for a user's word.
    Files.createFile(cluster.directory(1).resolve("voter/is-current"));

    cluster.start(0, false);
    cluster.force(0);
    cluster.start(1, false);
    cluster.assertStalled(0, 1);

    cluster.force(1);
    cluster.assertComplete(1);
  }

  @Test
  void aWordForALongerLogDoesNotPassToAShorterOne() throws IOException {
    foundAndReboot();
    cluster.start(0, false);
    cluster.start(1, false);
    cluster.force(0);
    LedgerOutlook.Log log = Objects.requireNonNull(cluster.outlook(1).log());

    cluster
        .node(1)
        .forcing()
        .force(new LedgerOutlook.Log(log.term(), log.index() + 1), LedgerOutlook.ANY_ERA);

    cluster.assertStalled(0, 1);
  }

  @Test
  void commitsThatAnOldDiskIsKnownToLackAreShown() throws IOException {
    commitWithoutNode2ThenSetNode1Back();
    cluster.start(1, false);

    LedgerOutlook outlook = cluster.outlook(1);

    assertThat(outlook.knownCommitted())
        .isGreaterThan(Objects.requireNonNull(outlook.log()).index());
  }

  /** Nothing on the two disks shows that the word is wrong. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aWrongWordIsShownTheSilentVoterWhichKeepsItsCommits(boolean knowsThemCommitted)
      throws IOException {
    commitWithoutNode2ThenSetNode1Back();
    cluster.reboot(1);
    cluster.start(1, false);
    cluster.start(2, false);
    assertThat(cluster.outlook(1).otherVoters())
        .contains(new LedgerOutlook.Voter(cluster.address(0).toString(), false, null));

    cluster.force(1);
    cluster.outgrowTheLog(1, 2);
    if (!knowsThemCommitted) {
      cluster.reboot(0);
      Files.delete(cluster.directory(0).resolve("peers"));
    }

    cluster.assertStartKeepsLostEntries(0);
  }

  /**
   * As a snapshot of a running virtual machine would, this brings back the mark too. The voters
   * then use the same terms again, so only the content tells the lost entries from the new ones.
   */
  @Test
  void commitsThatAMachineForgotWithItsMemoryAreKeptByTheVoterThatHasThem() throws IOException {
    goOnWithNode1SetBackWithItsMemory();

    cluster.assertStartKeepsLostEntries(0);
  }

  /** If it is needed for a majority, it votes before any leader can be asked. */
  @ParameterizedTest
  @CsvSource({"true, false", "true, true", "false, true"})
  void theyAreKeptHoweverFarTheOthersHaveGoneOn(boolean purged, boolean needed) throws IOException {
    goOnWithNode1SetBackWithItsMemory();
    if (purged) {
      cluster.purgeLogsBeyond(cluster.node(1).status().applied(), 1, 2);
    }
    if (needed) {
      cluster.stop(2);
      cluster.start(0, false);
      cluster.until(() -> cluster.node(0).status().waitingFor().contains("lacks entries"));
      cluster.start(2, false);
      cluster.until(() -> cluster.node(0).status().waitingFor().contains("the cluster has lost"));
    } else {
      cluster.assertStartKeepsLostEntries(0);
    }
  }

  private void goOnWithNode1SetBackWithItsMemory() throws IOException {
    commitWithoutNode2ThenSetNode1Back();
    var disk = new VoterDisk(cluster.directory(1).resolve("voter"));
    Files.write(MemoryMark.file(disk.identity().seat().id()), markOfTheImage);
    cluster.start(1, false);
    cluster.start(2, false);
    for (int entry = 0; entry < 200; entry++) {
      cluster.done(cluster.node(1).barrier());
    }
  }

  @Test
  void anOldDiskKeepsTheCommitsThatAStillOlderOneWasForcedToGiveUp() throws IOException {
    commitWithoutNode2ThenSetNode1Back();
    cluster.reboot(1);
    cluster.start(1, false);
    cluster.start(2, false);
    cluster.force(1, 2);
    cluster.done(cluster.node(1).barrier());
    String id = new VoterDisk(cluster.directory(0).resolve("voter")).identity().seat().id();
    cluster.witness(0, id, 1_000);

    cluster.assertStartKeepsLostEntries(0);
  }

  @Test
  void disksThatAllGoBackGiveUpKnownCommitsOnlyAtAUsersWord() throws IOException {
    foundAndReboot();
    for (int node = 0; node < 3; node++) {
      TestCluster.copy(cluster.directory(node).resolve("voter/raft"), cluster.backup(node));
      cluster.start(node, false);
    }
    IntStream.range(0, 3).forEach(cluster::seated);
    IntStream.range(0, 3).forEach(cluster::assertComplete);
    cluster.stop(0, 1, 2);
    for (int node = 0; node < 3; node++) {
      TestCluster.copy(cluster.backup(node), cluster.directory(node).resolve("voter/raft"));
      Files.delete(cluster.directory(node).resolve("peers"));
      cluster.start(node, false);
    }
    cluster.assertStalled(0, 1, 2);

    cluster.force(0, 1, 2);

    IntStream.range(0, 3).forEach(cluster::assertComplete);
  }

  @Test
  void aBackupThatIsStartedAtAnotherAddressIsKept() throws IOException {
    cluster.found(3);
    cluster.assertStored(1);
    cluster.stop(1);
    TestCluster.copy(cluster.directory(1), cluster.directory(3));
    cluster.start(3, false);
    cluster.until(() -> Files.notExists(cluster.directory(3).resolve("voter/identity")));
    assertThat(cluster.setAside(3).resolve("identity"))
        .hasSameBinaryContentAs(cluster.directory(1).resolve("voter/identity"));
  }

  @Test
  void foundingOverALogThatHasLostItsIdentityKeepsThatLog() throws IOException {
    cluster.found(1);
    cluster.stop(0);
    cluster.reboot(0);
    Files.delete(cluster.directory(0).resolve("voter/identity"));
    Files.delete(cluster.directory(0).resolve("peers"));
    cluster.start(0, true);
    cluster.seated(0);
    assertThat(cluster.setAside(0)).isDirectoryRecursivelyContaining("glob:**log_*");
  }

  private void foundAndReboot() throws IOException {
    cluster.found(3);
    cluster.record(0, 10);
    IntStream.range(0, 3).forEach(cluster::assertStored);
    cluster.stop(0, 1, 2);
    for (int node = 0; node < 3; node++) {
      cluster.reboot(node);
    }
  }

  /** As a snapshot of the block device would, this leaves no sign in the directory. */
  private void commitWithoutNode2ThenSetNode1Back() throws IOException {
    cluster.found(3);
    IntStream.range(0, 3).forEach(cluster::seated);
    IntStream.range(0, 3).forEach(cluster::assertComplete);
    cluster.stop(2, 1);
    Path storage = cluster.directory(1).resolve("voter/raft");
    TestCluster.copy(storage, root.resolve("image"));
    String id = new VoterDisk(cluster.directory(1).resolve("voter")).identity().seat().id();
    markOfTheImage = Files.readAllBytes(MemoryMark.file(id));
    cluster.start(1, false);
    cluster.record(1, 100);
    cluster.assertComplete(0);
    cluster.stop(0, 1);
    TestCluster.copy(root.resolve("image"), storage);
    Files.delete(cluster.directory(1).resolve("peers"));
  }
}
