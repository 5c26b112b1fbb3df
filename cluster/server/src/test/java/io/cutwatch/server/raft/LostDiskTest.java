package io.cutwatch.server.raft;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import io.cutwatch.os.Directories;
import io.cutwatch.server.raft.disk.CopyDetector;
import io.cutwatch.server.raft.disk.CopyDetectorTest;
import io.cutwatch.server.raft.log.PeerState;
import io.cutwatch.server.raft.log.PeerState.Standing;
import io.cutwatch.server.raft.log.Request;
import io.cutwatch.server.raft.log.Rpc;
import io.cutwatch.server.raft.log.Seat;
import io.cutwatch.server.raft.log.Sighting;
import io.cutwatch.server.raft.log.Voters;
import io.cutwatch.server.transport.Dialer;
import io.cutwatch.server.transport.Frame;
import io.cutwatch.wire.Address;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.time.Duration;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

@Tag("slow")
class LostDiskTest extends ClusterFixture {
  private static final Duration PATIENCE = Duration.ofSeconds(30);

  @Test
  void allRestartAtOnceAndKeepTheirIdentities() throws IOException {
    cluster.found(3);
    List<String> ids = IntStream.range(0, 3).mapToObj(cluster::seated).toList();
    cluster.record(0, 100);
    cluster.stop(0, 1, 2);
    for (int node = 0; node < 3; node++) {
      // As a loss of power leaves it: the start of an entry, in space that was set aside.
      byte[] torn = Arrays.copyOf(new byte[] {40, 8, 1, 16}, 4096);
      Files.write(openSegment(node), torn, StandardOpenOption.APPEND);
      cluster.start(node, false);
    }
    IntStream.range(0, 3).forEach(cluster::assertComplete);
    assertThat(IntStream.range(0, 3).mapToObj(cluster::seated)).isEqualTo(ids);
  }

  @Test
  void eachNodeInTurnIsWipedAndRejoinsAsANewMember() throws IOException {
    cluster.found(3);
    for (int node = 0; node < 3; node++) {
      String before = cluster.seated(node);
      cluster.record(node, 20);
      cluster.stop(node);
      Directories.deleteTree(cluster.directory(node));
      // It may be told to initialise again, or be given no peers at all.
      cluster.start(node, node == 0, node == 2 ? List.of() : List.of(cluster.address(2)));
      assertThat(cluster.seated(node)).isNotEqualTo(before);
      cluster.assertComplete(node);
      awaitThreeVoters(node);
    }
  }

  /**
   * A node with no seat runs no election timer, so Raft never tells it that its leader has gone.
   */
  @Test
  void aWipedNodeIsSeatedThoughTheLeaderThatBeganItWasDeposed() throws IOException {
    cluster.found(3);
    cluster.record(0, 10);
    int leader = cluster.leader(0);
    int deposed = (leader + 1) % 3;
    int wiped = (leader + 2) % 3;
    Seat deposedSeat = new Seat(cluster.seated(deposed), cluster.address(deposed));
    cluster.stop(wiped);
    Directories.deleteTree(cluster.directory(wiped));

    // It takes a new identity, but cannot yet ask the real leader to seat it.
    Path identity = cluster.directory(wiped).resolve("voter/identity");
    var held = new AtomicBoolean(true);
    cluster.startCutOffWhile(wiped, () -> held.get() && Files.exists(identity));
    cluster.until(() -> Files.exists(identity) && ask(wiped).standing() == Standing.VOTING);

    PeerState present = ask(leader);
    Seat applicant = new Seat(ask(wiped).id(), cluster.address(wiped));
    var ofAnEarlierTerm = new Appends(present.group(), 0, deposedSeat, applicant);
    try (var dialer = new Dialer(null)) {
      Frame opening = ofAnEarlierTerm.opening(present.voters().current());
      dialer.call(applicant.address().ledger(), opening, PATIENCE);
    }
    assertThat(ask(wiped).voters().all()).contains(deposedSeat).doesNotContain(applicant);
    held.set(false);

    assertThat(cluster.seated(wiped)).isEqualTo(applicant.id());
    cluster.record(wiped, 10);
    cluster.assertComplete(wiped);
  }

  @Test
  void aMajorityOfTheFoundersFoundsNothing() {
    cluster.plan(3);
    cluster.start(0, true);
    cluster.start(1, true);
    cluster.assertStalled(0, 1);
    cluster.start(2, true);
    cluster.startRun(0);
  }

  /** With Ratis alone, these two elect a leader and the hundred commits are lost. */
  @Test
  void aWipedNodeAndOneThatHasNothingElectNobody() throws IOException {
    cluster.found(3);
    cluster.seated(2);
    cluster.stop(2);
    cluster.record(0, 100);
    cluster.stop(0, 1);
    Directories.deleteTree(cluster.directory(1));
    cluster.start(1, true);
    cluster.start(2, true);
    cluster.assertStalled(1, 2);
    cluster.start(0, false);
    IntStream.range(0, 3).forEach(cluster::assertComplete);
  }

  @Test
  void anOldCopyThatNoRunningNodeCanExposeStillDoesNotVote() throws IOException {
    cluster.found(3);
    String before = cluster.seated(1);
    cluster.seated(2);
    cluster.stop(2, 1);
    TestCluster.copy(cluster.directory(1), root.resolve("old"));
    cluster.start(1, false);
    cluster.record(1, 100);
    awaitWitness(0, before, cluster.node(1).status().applied());
    cluster.stop(0, 1);

    TestCluster.copy(root.resolve("old"), cluster.directory(1));
    cluster.start(1, false);
    cluster.start(2, false);
    cluster.assertStalled(1, 2);
    cluster.start(0, false);
    IntStream.range(0, 3).forEach(cluster::assertComplete);
    assertThat(cluster.seated(1)).isNotEqualTo(before);
  }

  /** As a snapshot of the block device would: the same files, with their old content. */
  @Test
  void aDiskRolledBackInPlaceIsExposedByItsPeers() throws IOException {
    cluster.found(3);
    String before = cluster.seated(1);
    cluster.assertComplete(1);
    Map<Path, byte[]> oldLog = readLog(1);
    cluster.record(1, 100);
    awaitWitness(2, before, cluster.node(1).status().applied());
    cluster.stop(0, 1, 2);

    for (Path segment : cluster.files(1, "log_.*")) {
      Files.delete(segment);
    }
    for (Map.Entry<Path, byte[]> segment : oldLog.entrySet()) {
      Files.write(segment.getKey(), segment.getValue());
    }
    Files.deleteIfExists(cluster.directory(1).resolve("peers"));
    cluster.start(1, false);
    cluster.start(2, false);
    cluster.assertStalled(1, 2);
    cluster.start(0, false);
    cluster.assertComplete(1);
    assertThat(cluster.seated(1)).isNotEqualTo(before);
  }

  @Test
  void aMovedDirectoryVotesOnceAUserForcesIt() throws IOException {
    cluster.found(3);
    cluster.record(0, 10);
    IntStream.range(0, 3).forEach(cluster::assertStored);
    cluster.stop(0, 1, 2);
    TestCluster.copy(cluster.directory(1), root.resolve("moved"));
    TestCluster.copy(root.resolve("moved"), cluster.directory(1));
    cluster.start(0, false);
    cluster.start(1, false);
    cluster.force(1);
    cluster.assertComplete(1);
  }

  @Test
  void aRestartDeletesWhatATransferOfASnapshotLeft() throws IOException {
    cluster.found(1);
    cluster.stop(0);
    Path snapshots = cluster.files(0, "sm").get(0);
    Path incoming = Files.createDirectories(snapshots.resolveSibling("tmp/snapshot-broken"));
    Path replaced = Files.createDirectories(snapshots.resolveSibling("sm.tmp20270101"));
    cluster.start(0, false);
    cluster.assertComplete(0);
    assertThat(incoming).doesNotExist();
    assertThat(replaced).doesNotExist();
  }

  /** Kubernetes changes the owner of a volume's files at each mount. */
  @Test
  void aMajorityWhoseFilesChangedOwnerVotesWithoutTheRest() throws Exception {
    cluster.found(3);
    cluster.record(0, 10);
    IntStream.range(0, 3).forEach(cluster::assertStored);
    String before = cluster.seated(1);
    cluster.stop(0, 1, 2);
    assumeTrue(
        new CopyDetector(cluster.directory(1).resolve("voter")).origin() != null, "no birth times");
    CopyDetectorTest.run(root, "chown -R $(id -u):$(id -g) . && chmod -R g+rw .");
    cluster.start(0, false);
    cluster.start(1, false);
    cluster.assertComplete(1);
    assertThat(cluster.seated(1)).isEqualTo(before);
  }

  /** Were the path split at its comma, both parts would still be under the test's root. */
  @Test
  void aPathIsTakenAsItIs() throws IOException {
    Path directory = root.resolve("${java.version}," + root + "/b");
    try (var odd = new TestCluster(directory, null)) {
      odd.found(1);
      odd.record(0, 10);
      odd.stop(0);
      odd.start(0, false);
      odd.assertComplete(0);
    }
    assertThat(Directories.list(root)).containsExactly(root.resolve("${java.version},"));
  }

  /** As an election leaves them when all the disks have filled up together. */
  @Test
  void votersWhoseTermFilesAreAllEmptyKeepEveryCommit() throws IOException {
    cluster.found(3);
    cluster.record(0, 10);
    IntStream.range(0, 3).forEach(cluster::assertStored);
    cluster.stop(0, 1, 2);
    for (int node = 0; node < 3; node++) {
      Files.write(cluster.files(node, "raft-meta").get(0), new byte[0]);
      cluster.start(node, false);
    }
    cluster.record(1, 10);
    IntStream.range(0, 3).forEach(cluster::assertComplete);
  }

  @Test
  void damageToAnyFileMakesANewMember() throws IOException {
    cluster.found(3);
    for (String file : List.of("identity", "raft-meta", "log_.*")) {
      String before = cluster.seated(1);
      awaitThreeVoters(1);
      cluster.record(1, 20);
      awaitWitness(0, before, cluster.node(1).status().applied());
      cluster.stop(1);
      Path damaged = cluster.files(1, file).get(0);
      if (file.equals("raft-meta")) {
        Files.delete(damaged);
      } else {
        flipByte(damaged, 30);
      }
      cluster.start(1, false);
      assertThat(cluster.seated(1)).as(file).isNotEqualTo(before);
      cluster.assertComplete(1);
    }
  }

  static void flipByte(Path file, long offset) throws IOException {
    byte[] bytes = Files.readAllBytes(file);
    bytes[(int) offset] ^= 0x10;
    Files.write(file, bytes);
  }

  /** Each election closes a segment and renames it, which may happen while they are being read. */
  private Map<Path, byte[]> readLog(int node) {
    Map<Path, byte[]> segments = new HashMap<>();
    cluster.until(
        () -> {
          segments.clear();
          try {
            for (Path segment : cluster.files(node, "log_.*")) {
              segments.put(segment, Files.readAllBytes(segment));
            }
            return !segments.isEmpty();
          } catch (IOException | UncheckedIOException renamed) {
            return false;
          }
        });
    return segments;
  }

  private void awaitThreeVoters(int node) {
    cluster.until(() -> ask(node).voters().all().size() == 3);
    cluster.done(cluster.node(node).barrier());
  }

  private void awaitWitness(int witness, String id, long index) {
    cluster.until(() -> ask(witness).seen().getOrDefault(id, Sighting.NONE).index() >= index);
  }

  private PeerState ask(int node) {
    try (var rpc = new Rpc(null, Address::ledger)) {
      var greeting = new Request.Greet(null, Voters.NONE);
      return rpc.call(cluster.address(node), greeting, PeerState.class, PATIENCE).join();
    }
  }

  /** Stopping the nodes in turn can begin a term, which closes a segment before it opens one. */
  private Path openSegment(int node) throws IOException {
    List<Path> open = cluster.files(node, "log_inprogress.*");
    if (!open.isEmpty()) {
      return open.get(0);
    }
    List<Path> closed = cluster.files(node, "log_\\d+-\\d+");
    long last =
        closed.stream()
            .mapToLong(file -> Long.parseLong(file.toString().replaceFirst(".*-", "")))
            .max()
            .orElseThrow();
    return Files.writeString(
        closed.get(0).resolveSibling("log_inprogress_" + (last + 1)), "RaftLog1");
  }
}
