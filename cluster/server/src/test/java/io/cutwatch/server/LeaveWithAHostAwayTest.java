package io.cutwatch.server;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.cutwatch.api.Shortage;
import io.cutwatch.api.Status;
import io.cutwatch.api.StoredHistory;
import io.cutwatch.server.NodeConfig.Start;
import io.cutwatch.wire.Address;
import java.util.List;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** A node is told to leave while no shipper can say how much was confirmed. */
@Tag("slow")
class LeaveWithAHostAwayTest extends LeaveFixture {
  @Test
  void aDeadNodeStaysWhileAHostIsAwayThatMayHaveHadMoreConfirmed() throws Exception {
    TestCluster cluster = resources.add(new TestCluster(root, 3, null));
    List<StoredHistory> confirmed = stopTheTwoWithCopies(cluster, Disk.KEPT, false);
    cluster.stopShipper();
    Address dead = cluster.addresses.get(0);

    assertThatThrownBy(() -> cluster.client.removeMember(dead))
        .hasMessageContainingAll("only copies", "host host");
    assertThat(cluster.client.status().nodes())
        .filteredOn(node -> !node.up())
        .flatExtracting(Status.Node::problems)
        .anyMatch(problem -> problem.contains("is leaving"));
    assertThat(cluster.client.shortage(dead))
        .isEqualTo(
            new Shortage(
                List.of(),
                List.of(new Shortage.Host(RUN, "host", null)),
                List.of(dead.toString())));

    cluster.client.acceptLoss(dead, cluster.client.shortage(dead));
    cluster.client.removeMember(dead);
    assertHasAtLeast(cluster, confirmed);
    assertThat(cluster.run(RUN).facts().losses())
        .singleElement()
        .matches(loss -> loss.cause().contains("abandoned"));
  }

  @Test
  void aLiveNodeCanGoWhileAHostIsAway() throws Exception {
    TestCluster cluster = resources.add(new TestCluster(root, 3, null));
    List<StoredHistory> confirmed = stopTheTwoWithCopies(cluster, Disk.REPLACED, false);
    cluster.stopShipper();
    restart(cluster, 0);

    cluster.client.removeMember(cluster.addresses.get(0));
    assertHasAtLeast(cluster, confirmed);
  }

  /** It is marked as leaving while it is down, so it never fetches that block again. */
  @Test
  void soCanOneWithADamagedBlock() throws Exception {
    TestCluster cluster = resources.add(new TestCluster(root, 3, null));
    List<StoredHistory> confirmed = stopTheTwoWithCopies(cluster, Disk.FLIPPED_SEGMENT, false);
    cluster.stopShipper();
    cluster.stop(1);
    cluster.start(0, Start.RESTART);
    assertThatThrownBy(() -> cluster.client.removeMember(cluster.addresses.get(1)))
        .hasMessageContaining("only copies");
    restart(cluster, 1);

    cluster.client.removeMember(cluster.addresses.get(1));
    assertHasAtLeast(cluster, confirmed);
  }

  @Test
  void oneWithAFileThatNamesNoLengthsSaysThatItNeedsTheHost() throws Exception {
    TestCluster cluster = resources.add(new TestCluster(root, 3, null));
    stopTheTwoWithCopies(cluster, Disk.FLIPPED_TRAILER, false);
    cluster.stopShipper();
    restart(cluster, 0);

    assertThatThrownBy(() -> cluster.client.removeMember(cluster.addresses.get(1)))
        .hasMessageContainingAll("damaged file", "host host");
  }
}
