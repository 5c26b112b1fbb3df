package io.cutwatch.server.raft;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatException;
import static org.assertj.core.api.Assertions.assertThatNoException;

import io.cutwatch.ledger.Command;
import io.cutwatch.os.CheckedFile;
import io.cutwatch.os.Directories;
import io.cutwatch.server.raft.disk.VoterDisk;
import io.cutwatch.server.raft.log.Position;
import io.cutwatch.server.raft.log.RaftSnapshots;
import io.cutwatch.server.raft.log.Replica;
import io.cutwatch.server.raft.log.Submitter;
import io.cutwatch.server.raft.log.Voters;
import io.cutwatch.server.rocksdb.DiskTable;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Voters on real file systems that lose power, fail to sync, and fill up. */
@Tag("root")
class DiskFaultTest extends ClusterFixture {
  private LoopDisks disks;
  private int[] nodes;

  @AfterEach
  void unmount() throws IOException {
    cluster.close();
    disks.close();
  }

  /** Each start begins a term and a segment, whose files are new when the power goes. */
  @ParameterizedTest
  @ValueSource(ints = {1, 3})
  void nothingConfirmedIsLostWhenAllLosePower(int count) throws IOException {
    found(count);
    for (int outage = 0; outage < 3; outage++) {
      cluster.record(outage % count, 20);
      disks.cutPower();
      reboot();
    }
  }

  @ParameterizedTest
  @CsvSource({"1, false", "3, false", "1, true", "3, true"})
  void anEntryWhoseSyncFailedIsOnDiskOnceItCounts(int count, boolean evicted) throws IOException {
    found(count);
    disks.exhaustPool();
    var bulk = new Command.RecordDetections.Encoded("", new byte[1 << 20]);
    CompletableFuture<Void> entry =
        cluster.node(0).submit(new Command.RecordDetections(TestCluster.RUN, -1, List.of(bulk)));
    cluster.until(() -> IntStream.of(nodes).anyMatch(this::hasStoppedVoting));
    if (evicted) {
      disks.evictCache();
    }
    disks.replenishPool();
    cluster.done(entry);
    cluster.record(0, 20);
    reboot();
  }

  @Test
  void aVoterThatStartsOnAFullDiskObservesAndVotesOnceThereIsRoom() throws IOException {
    found(3);
    cluster.stop(0);
    disks.fill(cluster.directory(0));
    cluster.start(0, false);
    cluster.record(0, 20);
    cluster.assertComplete(0);
    disks.free(cluster.directory(0));
    cluster.seated(0);
  }

  /** Releases up to 0.3.0 left no reserve, without which the table does not even open. */
  @Test
  @Tag("slow")
  void twoRebootedVotersGoOnThoughTheThirdDiskIsFull() throws IOException {
    found(3);
    cluster.stop(2);
    cluster.outgrowTheLog(0, 1);
    cluster.assertComplete(0);
    cluster.assertComplete(1);
    cluster.stop(0, 1);
    int full = endOfLog(0).compareTo(endOfLog(1)) <= 0 ? 0 : 1;
    Directories.deleteTree(cluster.directory(full).resolve("scratch"));
    disks.fill(cluster.directory(full));
    for (int node : nodes) {
      cluster.reboot(node);
      cluster.start(node, false);
    }
    cluster.record(2, 20);
    cluster.assertComplete(2);
    disks.free(cluster.directory(full));
    cluster.seated(full);
  }

  /** An observer does not sync what it downloads, and a snapshot only links to a table's files. */
  @Test
  void aSnapshotOfADownloadedTableSurvivesALossOfPower() throws IOException {
    Path disk = addDisk();
    var snapshots = new RaftSnapshots(Files.createDirectory(disk.resolve("sm")));
    var position = new Position(1, 0);
    try (var submitter = new Submitter((request, entry) -> new CompletableFuture<>(), () -> {});
        var replica = new Replica(disk.resolve("scratch"), submitter)) {
      TestCluster.copy(savedLike(replica), disk.resolve("download"));
      replica.restore(position.index(), disk.resolve("download"));
      assertThat(snapshots.take(position, replica, null)).isTrue();
      disks.cutPower();
    }
    disks.remount();
    assertThatNoException().isThrownBy(() -> snapshots.verify(position));
  }

  /** Linux reports a failed write to one sync, and the next has nothing left to write. */
  @Test
  void noSnapshotRestsOnAFileWhoseSyncHasFailed() throws IOException {
    Path disk = addDisk();
    var snapshots = new RaftSnapshots(Files.createDirectory(disk.resolve("sm")));
    var position = new Position(1, 0);
    try (var submitter = new Submitter((request, entry) -> new CompletableFuture<>(), () -> {});
        var replica = new Replica(disk.resolve("scratch"), submitter)) {
      Path saved = savedLike(replica);
      disks.exhaustPool();
      TestCluster.copy(saved, disk.resolve("download"));
      disks.failToWriteBack(disk.resolve("download"));
      disks.replenishPool();
      replica.restore(position.index(), disk.resolve("download"));
      assertThatException().isThrownBy(() -> snapshots.take(position, replica, null));

      assertThat(snapshots.take(position, replica, null)).isFalse();

      replica.clearIfDamaged();
      TestCluster.copy(saved, disk.resolve("download"));
      replica.restore(position.index(), disk.resolve("download"));
      assertThat(snapshots.take(position, replica, null)).isTrue();
      disks.cutPower();
    }
    disks.remount();
    assertThatNoException().isThrownBy(() -> snapshots.verify(position));
  }

  private Path addDisk() throws IOException {
    disks = new LoopDisks(root.resolve("pool"));
    disks.add(root.resolve("disk"));
    return root.resolve("disk");
  }

  /** Another node's snapshot. */
  private Path savedLike(Replica replica) throws IOException {
    Path saved = root.resolve("saved");
    byte[] value = new byte[1 << 20];
    new Random(1).nextBytes(value);
    try (var table = new DiskTable(root.resolve("table"))) {
      table.putAll(List.of(Map.entry(new byte[] {1}, value)));
      table.save(saved);
    }
    CheckedFile.write(saved.resolve(Replica.CATALOG), replica.state().saveCatalog());
    return saved;
  }

  private Position endOfLog(int node) throws IOException {
    try (var disk = new VoterDisk(cluster.directory(node).resolve("voter"))) {
      return disk.inspect(RaftSnapshots::check, Voters.NONE).last();
    }
  }

  private boolean hasStoppedVoting(int node) {
    return cluster.node(node).status().memberId() == null;
  }

  private void found(int count) throws IOException {
    nodes = IntStream.range(0, count).toArray();
    disks = new LoopDisks(root.resolve("pool"));
    for (int node : nodes) {
      disks.add(cluster.directory(node));
    }
    cluster.found(count);
    cluster.record(0, 20);
    IntStream.of(nodes).forEach(cluster::seated);
    IntStream.of(nodes).forEach(cluster::assertComplete);
  }

  private void reboot() throws IOException {
    cluster.stop(nodes);
    disks.remount();
    for (int node : nodes) {
      cluster.reboot(node);
      cluster.start(node, false);
    }
    IntStream.of(nodes).forEach(cluster::assertComplete);
  }
}
