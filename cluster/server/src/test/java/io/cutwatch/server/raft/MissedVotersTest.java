package io.cutwatch.server.raft;

import java.util.stream.IntStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

@Tag("slow")
class MissedVotersTest extends ClusterFixture {
  @Test
  void aVoterThatWasDownWhileOthersWereSeatedMakesAMajorityWithThem() {
    cluster.found(3);
    IntStream.range(0, 3).forEach(cluster::seated);
    cluster.assertComplete(2);
    cluster.stop(2);
    for (int node = 3; node < 5; node++) {
      cluster.enrol(0, cluster.address(node));
      cluster.start(node, false);
    }
    IntStream.range(3, 5).forEach(cluster::seated);
    cluster.record(0, 10);
    IntStream.range(3, 5).forEach(cluster::assertComplete);

    cluster.stop(0, 1);
    cluster.start(2, false);

    cluster.record(3, 10);
    cluster.assertComplete(2);
  }
}
