package io.cutwatch.server.raft;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** Four nodes are backed up one at a time. The observer takes a voter's seat meanwhile. */
@Tag("slow")
class SlowBackupTest extends ClusterFixture {
  private static final int OBSERVER = 3;

  @BeforeEach
  void backUpEach() throws IOException {
    cluster.found(3);
    IntStream.range(0, 3).forEach(cluster::seated);
    cluster.enrol(0, cluster.address(OBSERVER));
    cluster.start(OBSERVER, false);
    cluster.assertComplete(OBSERVER);
    for (int node : new int[] {OBSERVER, 0, 1, 2}) {
      cluster.stop(node);
      TestCluster.copy(cluster.directory(node), backup(node));
      if (node == 0) {
        cluster.seated(OBSERVER);
      }
      cluster.start(node, false);
      cluster.assertComplete(node);
    }
    cluster.stop(0, 1, 2, OBSERVER);
  }

  @Test
  void theBackupsCanBeRestored() throws IOException {
    for (int node = 0; node <= OBSERVER; node++) {
      TestCluster.copy(backup(node), cluster.directory(node));
      cluster.start(node, false);
    }
    cluster.force(0, 1, 2);

    assertThat(cluster.node(2).barrier()).succeedsWithin(Duration.ofSeconds(30));
    IntStream.rangeClosed(0, OBSERVER).forEach(cluster::assertComplete);
  }

  private Path backup(int node) {
    return root.resolve("backup-" + node);
  }
}
