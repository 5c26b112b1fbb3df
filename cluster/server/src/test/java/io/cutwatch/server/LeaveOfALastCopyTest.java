package io.cutwatch.server;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.cutwatch.api.StoredHistory;
import io.cutwatch.server.NodeConfig.Start;
import java.util.List;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A stopped node has the last copy of a history, since the other has gone from its disk. */
@Tag("slow")
class LeaveOfALastCopyTest extends LeaveFixture {
  /** Nothing is listed of a run that goes on, so only its recorded lengths show the danger. */
  @ParameterizedTest
  @CsvSource({
    "REPLACED, true",
    "REPLACED, false",
    "SET_BACK, false",
    "FLIPPED_ENDS, false",
    "FLIPPED_TRAILER, false",
    "FLIPPED_LOG, false",
    "FLIPPED_SEGMENT, false"
  })
  void aStoppedNodeStaysIfTheOtherCopyHasGone(Disk disk, boolean finished) throws Exception {
    TestCluster cluster = resources.add(new TestCluster(root, 3, null));
    List<StoredHistory> confirmed = stopTheTwoWithCopies(cluster, disk, finished);
    assertThatThrownBy(() -> cluster.client.removeMember(cluster.addresses.get(0)))
        .hasMessageContainingAll(
            "only copies", cluster.addresses.get(0).toString(), "run " + RUN + ", process");

    restart(cluster, 0);
    cluster.client.removeMember(cluster.addresses.get(0));
    if (finished) {
      assertThat(cluster.client.histories(RUN)).hasSize(1).isEqualTo(confirmed);
    } else {
      assertHasAtLeast(cluster, confirmed);
    }
  }

  /** No store can tell that it has lost files. */
  @Test
  void aStoppedNodeStaysIfTheOthersLackListedHistory() throws Exception {
    TestCluster cluster = resources.add(new TestCluster(root, 3, null));
    stopTheTwoWithCopies(cluster, Disk.KEPT, true);
    cluster.stop(2);
    cluster.stop(1);
    cluster.emptyStore(1);
    cluster.emptyStore(2);
    cluster.start(1, Start.RESTART);
    restart(cluster, 2);

    assertThatThrownBy(() -> cluster.client.removeMember(cluster.addresses.get(0)))
        .hasMessageContainingAll("only copies", "process a: bytes 0 to");
  }
}
