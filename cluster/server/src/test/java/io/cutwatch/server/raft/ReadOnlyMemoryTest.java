package io.cutwatch.server.raft;

import io.cutwatch.api.LedgerOutlook;
import io.cutwatch.server.raft.disk.MemoryMark;
import io.cutwatch.server.raft.disk.VoterDisk;
import java.io.IOException;
import java.nio.file.Files;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** A voter starts where it can neither keep up nor erase the note that it has left in memory. */
@Tag("slow")
@Tag("root")
class ReadOnlyMemoryTest extends ClusterFixture {
  @Test
  void itVotesAgainOnlyUnderANewIdentity() throws IOException {
    cluster.found(3);
    IntStream.range(0, 3).forEach(cluster::seated);
    String before = cluster.seated(1);
    cluster.stop(1, 2);
    cluster.until(() -> cluster.node(0).status().leader() == null);
    String readOnly = "mount -o remount,bind,ro /dev/shm && exec \"$@\"";
    try {
      try (var unused = cluster.pretendEmpty(2)) {
        cluster.startChild(1, false, "unshare", "-m", "sh", "-c", readOnly, "-");
        cluster.until(
            () -> cluster.outlook(0).otherVoters().stream().allMatch(LedgerOutlook.Voter::answers));
        cluster.assertStalled(0);
      }

      cluster.start(2, false);

      cluster.until(() -> hasIdentityOtherThan(before));
    } finally {
      Files.deleteIfExists(MemoryMark.file(before));
    }
  }

  private boolean hasIdentityOtherThan(String id) {
    try (var disk = new VoterDisk(cluster.directory(1).resolve("voter"))) {
      return !disk.identity().seat().id().equals(id);
    } catch (IOException erased) {
      return false;
    }
  }
}
