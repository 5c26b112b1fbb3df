package io.cutwatch.server.raft;

import static org.assertj.core.api.Assertions.assertThat;

import io.cutwatch.os.Directories;
import io.cutwatch.server.raft.disk.VoteAdmission;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** All voters reboot. One alone has the last entry, which was not committed, and cannot start. */
@Tag("slow")
class StuckBestLogTest extends ClusterFixture {
  private static final int STUCK = 0;

  private Path scratch;

  @BeforeEach
  void reboot() throws IOException {
    cluster.found(3);
    cluster.record(0, 10);
    IntStream.range(0, 3).forEach(cluster::seated);
    IntStream.range(0, 3).forEach(cluster::assertComplete);
    cluster.stop(0, 1, 2);
    cluster.logAlone(STUCK, 100);
    scratch = cluster.directory(STUCK).resolve("scratch");
    Directories.deleteTree(scratch);
    Files.createFile(scratch);
    for (int node = 0; node < 3; node++) {
      cluster.reboot(node);
      cluster.start(node, false);
    }
    String awaited = cluster.address(STUCK) + " to vote first";
    cluster.until(() -> cluster.node(1).status().waitingFor().contains(awaited));
  }

  @Test
  @ExpectedToFail(
      value = "had another acknowledged that entry and been set back, all would look the same",
      withExceptions = AssertionError.class)
  void theOthersGoOnByThemselves() {
    assertThat(cluster.node(1).barrier()).succeedsWithin(VoteAdmission.PATIENCE.multipliedBy(3));
  }

  @Test
  void theyGoOnAtAUsersWord() throws IOException {
    cluster.force(1);
    cluster.force(2);

    cluster.assertComplete(1);
    Files.delete(scratch);
    cluster.assertComplete(STUCK);
  }
}
