package io.cutwatch.server.raft;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Damage that arises while a voter runs, or that a stop at the wrong moment leaves. */
@Tag("slow")
class DamagedLedgerTest extends ClusterFixture {
  /** A new snapshot mends the catalog. A table's file is shared with it, so the leader must go. */
  @ParameterizedTest
  @ValueSource(strings = {"catalog", ".*\\.sst"})
  void aLeadersDamagedSnapshotReachesNoNewVoter(String file) throws IOException {
    cluster.found(3);
    cluster.record(0, 2000);
    cluster.outgrowTheLog(0, 1, 2);
    int leader = cluster.leader(0);
    int replaced = (leader + 1) % 3;
    int sound = (leader + 2) % 3;
    for (Path damaged : cluster.files(leader, file)) {
      flipInPlace(damaged, 100);
    }
    cluster.stop(replaced);
    cluster.reboot(replaced);
    Files.move(cluster.directory(replaced), root.resolve("old"));
    cluster.start(replaced, false);
    cluster.seated(replaced);
    cluster.assertComplete(replaced);

    cluster.stop(0, 1, 2);
    IntStream.range(0, 3).forEach(node -> cluster.start(node, false));
    cluster.assertComplete(sound);
  }

  @Test
  void aLeaderReplacesADamagedSegmentByASnapshot() throws IOException {
    cluster.found(1);
    cluster.record(0, 10);
    cluster.stop(0);
    cluster.start(0, false); // A new term closes the first segment.
    cluster.record(0, 10);
    flipInPlace(cluster.files(0, "log_0-.*").get(0), 100);
    cluster.start(1, false);
    cluster.enrol(0, cluster.address(1));
    cluster.seated(1);
    cluster.until(() -> cluster.hasSnapshot(0));
    cluster.stop(0, 1);
    cluster.start(0, false);
    cluster.start(1, false);
    IntStream.range(0, 2).forEach(cluster::assertComplete);
  }

  @Test
  void damageToASegmentThatTheSnapshotCoversCostsNothing() throws IOException {
    cluster.found(1);
    cluster.record(0, 10);
    cluster.outgrowTheLog(0);
    cluster.stop(0);
    flipInPlace(cluster.files(0, "log_\\d+-\\d+").get(0), 100);
    cluster.start(0, false);
    cluster.assertComplete(0);
  }

  /** Ratis moves the old snapshots aside, and then the received one into their place. */
  @Test
  void aStopBetweenTheTwoMovesOfAReceivedSnapshotCostsNothing() throws IOException {
    cluster.found(1);
    cluster.record(0, 10);
    cluster.stop(0);
    Path snapshots = cluster.files(0, "sm").get(0);
    Files.move(snapshots, snapshots.resolveSibling("sm.tmp20270101"));
    cluster.start(0, false);
    cluster.assertComplete(0);
  }

  /** Only a new file is sure to be written, if an earlier sync has failed. */
  @Test
  void theOpenSegmentIsWrittenAnewBeforeAStart() throws IOException {
    cluster.found(1);
    cluster.stop(0);
    Path segment = cluster.files(0, "log_inprogress.*").get(0);
    Path old = Files.createLink(root.resolve("old"), segment);
    cluster.start(0, false);
    cluster.assertComplete(0);
    assertThat(Files.getAttribute(old, "unix:nlink")).isEqualTo(1);
  }

  private static void flipInPlace(Path file, long offset) throws IOException {
    try (var bytes = new RandomAccessFile(file.toFile(), "rw")) {
      bytes.seek(offset);
      int old = bytes.read();
      bytes.seek(offset);
      bytes.write(old ^ 1);
    }
  }
}
