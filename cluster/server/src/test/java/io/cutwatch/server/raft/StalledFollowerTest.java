package io.cutwatch.server.raft;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.util.List;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

@Tag("slow")
class StalledFollowerTest extends VoterFixture {
  @Test
  void oneThatAnswersHeartbeatsButAppliesNothingKnowsIt() throws IOException {
    Appends leader = startFollower();
    append(leader.opening(List.of(leader.from(), leader.to())));

    synchronized (replica) { // As a write to a stalled disk would hold it.
      voter.answer(leader.heartbeat(1, 0));
      cluster.until(replica.lag()::isStalled);
    }

    cluster.until(() -> replica.applied() == 0);
    assertThat(replica.lag().isStalled()).isFalse();
  }
}
