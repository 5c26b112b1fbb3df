package io.cutwatch.server.raft;

import java.util.stream.IntStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** The leader can call the others, so Raft is content, but their calls to it vanish. */
@Tag("slow")
class OneWayCutTest extends ClusterFixture {
  @Test
  void followersCommitThroughALeaderThatTheyCannotCall() {
    cluster.relayCalls();
    cluster.found(3);
    int leader = cluster.leader(0);
    int follower = (leader + 1) % 3;
    int other = (leader + 2) % 3;

    // The other follower still greets the leader, which therefore has no reason to hand over.
    cluster.silenceCalls(follower, leader);
    cluster.record(follower, 1000);
    cluster.assertComplete(follower);

    cluster.silenceCalls(other, leader);
    cluster.record(other, 10);
    cluster.until(() -> cluster.leader(other) != leader);
    IntStream.range(0, 3).forEach(node -> cluster.record(node, 10));
    IntStream.range(0, 3).forEach(cluster::assertComplete);
  }
}
