package io.cutwatch.server.raft;

import static org.assertj.core.api.Assertions.assertThat;

import io.cutwatch.os.Directories;
import io.cutwatch.server.raft.disk.CopyDetectorTest;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** What errors of the system that pass, and that Ratis only logs, leave on a voter's disk. */
@Tag("slow")
class FailedWriteTest extends ClusterFixture {
  /** Releases up to 0.3.0 took entries in a term that they had failed to store. */
  @Test
  void aVoterWhoseStoredTermIsBehindItsLogStillMakesAMajority() throws IOException {
    String before = foundAndStop();
    Files.writeString(cluster.files(1, "raft-meta").get(0), "term=0\nvotedFor=\n");
    Directories.deleteTree(cluster.directory(2));
    IntStream.range(0, 3).forEach(node -> cluster.start(node, false));
    cluster.assertComplete(1);
    assertThat(cluster.seated(1)).isEqualTo(before);
  }

  @Test
  void aVoterWhoseTermFileWasReplacedByAnEmptyOneStillMakesAMajority() throws IOException {
    String before = foundAndStop();
    replaceByEmptyFile(cluster.files(1, "raft-meta").get(0));
    cluster.start(0, false);
    cluster.start(1, false);
    cluster.assertComplete(1);
    assertThat(cluster.seated(1)).isEqualTo(before);
  }

  @Test
  void theVotersAreKnownThoughTheirFileIsEmptyAndTheLogIsPurged() throws IOException {
    cluster.found(1);
    cluster.record(0, 10);
    replaceByEmptyFile(cluster.files(0, "raft-meta.conf").get(0));
    cluster.outgrowTheLog(0);
    cluster.stop(0);
    cluster.start(0, false);
    cluster.assertComplete(0);
  }

  /** As releases up to 0.3.0 could leave it. What the node remembers may be out of date. */
  @Test
  void aListOfVotersThatIsLostAlreadyIsRebuiltOnlyAtAUsersWord() throws IOException {
    cluster.found(1);
    cluster.record(0, 10);
    cluster.outgrowTheLog(0);
    cluster.stop(0);
    for (Path list : cluster.files(0, "voters|inventory")) {
      Files.delete(list);
    }
    replaceByEmptyFile(cluster.files(0, "raft-meta.conf").get(0));
    cluster.start(0, false);
    cluster.assertStalled(0);
    cluster.force(0);
    cluster.assertComplete(0);
    cluster.stop(0);
    cluster.start(0, false);
    cluster.assertComplete(0);
  }

  /** A kill just before that write leaves the same files. */
  @Test
  void aStartThatFailsToRecordItsAnchorMakesNoCopy() throws IOException {
    String before = foundAndStop();
    Path obstacle = cluster.directory(1).resolve("voter/identity.new");
    Files.createDirectories(obstacle.resolve("in-the-way"));
    cluster.start(0, false);
    cluster.start(1, false);
    cluster.until(() -> cluster.node(1).status().waitingFor().contains("its disk to work"));
    cluster.stop(1);
    Directories.deleteTree(obstacle);

    cluster.start(1, false);

    cluster.assertComplete(1);
    assertThat(cluster.seated(1)).isEqualTo(before);
  }

  @Test
  void candidatesThatCouldNotStoreTheirVotesStandAgain() throws IOException {
    cluster.found(3);
    cluster.record(0, 10);
    IntStream.range(0, 3).forEach(cluster::assertStored);
    int leader = cluster.leader(0);
    List<Integer> rest = List.of((leader + 1) % 3, (leader + 2) % 3);
    List<Path> obstacles = new ArrayList<>();
    for (int node : rest) {
      obstacles.add(cluster.files(node, "current").get(0).resolve("raft-meta.tmp"));
      Files.createDirectories(obstacles.get(obstacles.size() - 1).resolve("in-the-way"));
    }
    cluster.stop(leader);
    cluster.assertStalled(rest.get(0), rest.get(1));
    for (Path obstacle : obstacles) {
      Directories.deleteTree(obstacle);
    }
    rest.forEach(cluster::assertComplete);
  }

  @Test
  void aVoterThatCannotReadItsLogForAWhileKeepsItAndItsIdentity() throws IOException {
    String before = foundAndStop();
    Path segment = cluster.files(1, "log_.*").get(0);
    Path away = Files.move(segment, root.resolve("away"));
    Files.createDirectory(segment);
    IntStream.range(0, 3).forEach(node -> cluster.start(node, false));
    cluster.assertComplete(1);
    cluster.until(() -> cluster.node(1).status().waitingFor().contains("its disk"));
    cluster.stop(1);
    Files.delete(segment);
    Files.move(away, segment);
    cluster.start(1, false);
    assertThat(cluster.seated(1)).isEqualTo(before);
  }

  @Test
  void votersThatWereOutOfFileHandlesDuringAnElectionRecoverByThemselves() throws Exception {
    int observer = 3;
    cluster.plan(3);
    for (int node = 0; node < 3; node++) {
      cluster.startChild(node, true);
    }
    cluster.start(observer, false);
    cluster.startRun(observer);
    cluster.record(observer, 10);
    int leader = cluster.leader(observer);
    limitHandles(3);
    cluster.signal(leader, "STOP");
    cluster.until(() -> cluster.node(observer).status().leader() == null);
    cluster.assertStalled(observer);
    cluster.signal(leader, "CONT");
    limitHandles(1024);
    cluster.record(observer, 10);
    cluster.assertComplete(observer);
  }

  private void limitHandles(int most) throws Exception {
    for (int node = 0; node < 3; node++) {
      CopyDetectorTest.run(
          root, "prlimit --pid %d --nofile=%d:".formatted(cluster.child(node).pid(), most));
    }
  }

  /** Returns the identity of node 1. */
  private String foundAndStop() {
    cluster.found(3);
    cluster.record(0, 10);
    IntStream.range(0, 3).forEach(cluster::assertStored);
    String id = cluster.seated(1);
    cluster.stop(0, 1, 2);
    return id;
  }

  /** As Ratis does when its write to the draft fails. */
  private static void replaceByEmptyFile(Path file) throws IOException {
    Directories.replace(file, new byte[0]);
  }
}
