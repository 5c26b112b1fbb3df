package io.cutwatch.server.raft;

import static org.assertj.core.api.Assertions.assertThat;

import io.cutwatch.ledger.Command;
import io.cutwatch.ledger.Findings;
import io.cutwatch.model.WatchSpec;
import io.cutwatch.os.Directories;
import io.cutwatch.server.raft.log.Position;
import io.cutwatch.server.raft.log.RaftSnapshots;
import io.cutwatch.server.raft.log.Replica;
import io.cutwatch.server.raft.log.Submitter;
import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class DeletedRunTest extends ClusterFixture {
  @Test
  void itsSpaceIsGivenBackAndOtherRunsStay() throws IOException {
    cluster.found(1);
    cluster.record(0, 10);
    RaftLedger ledger = cluster.node(0);
    var watch = new WatchSpec("w", "ALL up@*", null);
    cluster.done(ledger.submit(new Command.StartRun("big", null, List.of(), List.of(watch), 1)));
    for (int i = 0; i < 450; i++) {
      cluster.done(Findings.record(ledger, "big", 1, List.of(Findings.of("w", i, 170, true))));
    }
    File directory = cluster.directory(0).toFile();
    cluster.until(() -> bytes(directory, ".*/sm/\\d+_\\d+/.*sst") > 20 << 20);
    String before = latestSnapshot();

    cluster.done(ledger.submit(new Command.DeleteRun("big")));
    cluster.until(() -> bytes(directory, ".*/scratch/.*sst") < 1 << 20);
    cluster.until(() -> !latestSnapshot().equals(before));
    assertThat(bytes(directory, ".*/sm/" + latestSnapshot() + "/.*")).isLessThan(1 << 20);
    cluster.until(() -> bytes(directory, ".*/log_.*") < 40 << 20);

    cluster.stop(0);
    cluster.start(0, false);
    cluster.assertComplete(0);
  }

  @Test
  void theSnapshotBeforeTheLatestGoesOnceNobodyShouldBeCopyingIt() throws IOException {
    Path directory = Files.createDirectory(root.resolve("sm"));
    var snapshots = new RaftSnapshots(directory);
    try (var submitter = new Submitter((id, entry) -> new CompletableFuture<>(), () -> {});
        var replica = new Replica(root.resolve("scratch"), submitter)) {
      for (int index = 0; index < 2; index++) {
        replica.apply(new Position(1, index), new byte[0]);
        snapshots.take(new Position(1, index), replica, null);
      }
    }
    snapshots.dropSuperseded(System.nanoTime());
    assertThat(Directories.list(directory)).hasSize(2);
    snapshots.dropSuperseded(System.nanoTime() + RaftSnapshots.COPYING_TIME.toNanos());
    assertThat(Directories.list(directory)).containsExactly(directory.resolve("1_1"));
  }

  private String latestSnapshot() {
    return files(cluster.directory(0).toFile())
        .filter(file -> file.getPath().matches(".*/sm/\\d+_\\d+/catalog"))
        .max(Comparator.comparingLong(File::lastModified))
        .orElseThrow()
        .getParentFile()
        .getName();
  }

  private static long bytes(File directory, String pattern) {
    return files(directory).filter(f -> f.getPath().matches(pattern)).mapToLong(File::length).sum();
  }

  /** Unlike a walk, it does not mind files that vanish meanwhile. */
  private static Stream<File> files(File file) {
    File[] children = file.listFiles();
    return children == null ? Stream.of(file) : Stream.of(children).flatMap(DeletedRunTest::files);
  }
}
