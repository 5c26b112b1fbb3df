package io.cutwatch.server.raft;

import static org.assertj.core.api.Assertions.assertThat;

import io.cutwatch.server.raft.log.PeerState.Standing;
import io.cutwatch.server.raft.log.Position;
import java.io.IOException;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** All voters lose power, and one has an entry more, which was never committed. */
@Tag("slow")
class UncommittedTailTest extends ClusterFixture {
  @BeforeEach
  void found() {
    cluster.found(3);
    cluster.record(0, 10);
    IntStream.range(0, 3).forEach(cluster::seated);
    IntStream.range(0, 3).forEach(cluster::assertComplete);
  }

  @Test
  void aDeposedLeadersEntryIsNoLoss() throws IOException {
    int deposed = cluster.leader(0);
    String id = cluster.seated(deposed);
    int[] others = IntStream.range(0, 3).filter(node -> node != deposed).toArray();
    cluster.stop(others);
    cluster.stop(deposed);
    for (int entry = 0; entry < 20; entry++) {
      cluster.logAlone(deposed, 0);
    }
    IntStream.of(others).forEach(node -> cluster.start(node, false));
    IntStream.of(others).forEach(cluster::assertComplete);
    cluster.stop(others);
    try (var unused = cluster.pretendEmpty(deposed)) {
      rebootAndStart(others);
      IntStream.range(0, 30).forEach(entry -> cluster.assertComplete(others[0]));
    }

    rebootAndStart(deposed);

    assertThat(cluster.seated(deposed)).isEqualTo(id);
    assertThat(cluster.node(deposed).status().waitingFor()).doesNotContain("lost");
  }

  @Test
  void theOthersGoOnIfItsDiskIsLostJustAsTheyWouldElectIt() throws IOException {
    cluster.stop(0, 1, 2);
    try (var unused = cluster.pretend(0, Standing.VOTING, new Position(1_000, 1_000))) {
      rebootAndStart(1, 2);
      cluster.until(
          () ->
              IntStream.of(1, 2).anyMatch(node -> cluster.node(node).status().memberId() != null));
    }
    cluster.wipe(0);

    cluster.start(0, false);

    IntStream.range(0, 3).forEach(cluster::assertComplete);
  }

  private void rebootAndStart(int... nodes) throws IOException {
    for (int node : nodes) {
      cluster.reboot(node);
      cluster.start(node, false);
    }
  }
}
