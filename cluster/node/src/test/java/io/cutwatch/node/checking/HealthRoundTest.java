package io.cutwatch.node.checking;

import static org.assertj.core.api.Assertions.assertThat;

import io.cutwatch.node.peers.Job;
import io.cutwatch.node.peers.NodeHealth;
import java.util.List;
import org.junit.jupiter.api.Test;

class HealthRoundTest {
  private static final Job JOB = Job.whole("run");

  @Test
  void aCheckerKeepsUpWhileItsStoreRefillsButNotIfNoStoreOffersTheBytes() {
    assertThat(HealthRound.state(lackingCopies(false), JOB))
        .isEqualTo(JobPlacement.NodeState.KEEPING_UP);
    assertThat(HealthRound.state(lackingCopies(true), JOB))
        .isEqualTo(JobPlacement.NodeState.BEHIND);
  }

  /** Or each node that stepped in, and waited for its mirror, would call in the next. */
  @Test
  void aCheckerThatWaitsForItsStoreIsHeldUpAndNotDown() {
    assertThat(HealthRound.state(troubled(0), JOB)).isEqualTo(JobPlacement.NodeState.HELD_UP);
    assertThat(HealthRound.state(troubled(1), JOB)).isEqualTo(JobPlacement.NodeState.DOWN);
  }

  private static NodeHealth troubled(int failures) {
    NodeHealth well = lackingCopies(false);
    var checking =
        new NodeHealth.Checking(
            JOB, true, false, "some problem", failures, NodeHealth.Pace.UNKNOWN);
    return new NodeHealth(
        well.quorum(), 0, 0, well.store(), List.of(checking), List.of(), NodeHealth.Cores.UNKNOWN);
  }

  private static NodeHealth lackingCopies(boolean unfillable) {
    return new NodeHealth(
        new NodeHealth.Quorum(true, false, true, 3, ""),
        0,
        0,
        new NodeHealth.Store(0, 40, unfillable, null),
        List.of(new NodeHealth.Checking(JOB, false, false, null, 0, NodeHealth.Pace.UNKNOWN)),
        List.of(),
        NodeHealth.Cores.UNKNOWN);
  }
}
