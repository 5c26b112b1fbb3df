package io.cutwatch.node.checking;

import static org.assertj.core.api.Assertions.assertThat;

import io.cutwatch.node.peers.Job;
import io.cutwatch.node.peers.NodeHealth;
import java.util.List;
import org.junit.jupiter.api.Test;

class BasesInUseTest {
  private static final Job JOB = Job.whole("run");
  private static final long BASE = 5;

  @Test
  void aBaseIsNeededWhileOnlyItsCheckersKeepUp() {
    NodeHealth old = node(false, BASE - 1, 0);
    assertThat(isNeeded(old, node(true, BASE, 0))).isTrue();
    assertThat(isNeeded(old, node(false, BASE, 0))).isFalse();
    assertThat(isNeeded(node(true, BASE - 1, 0))).isFalse();
  }

  /** As after a wipe: the checker is through all that its store has, which is not all. */
  @Test
  void aCheckerWhoseStoreIsBeingRepairedDoesNotKeepUp() {
    assertThat(isNeeded(node(false, BASE - 1, 0), node(false, BASE, 40))).isTrue();
  }

  /** Or each node that stepped in, and waited for its mirror, would call in the next. */
  @Test
  void aCheckerThatWaitsForItsStoreIsBehindAndNotDown() {
    assertThat(Survey.standing(troubled(0), JOB)).isEqualTo(Placement.Standing.BEHIND);
    assertThat(Survey.standing(troubled(1), JOB)).isEqualTo(Placement.Standing.DOWN);
  }

  private static NodeHealth troubled(int failures) {
    NodeHealth well = node(true, BASE, 0);
    var checking = new NodeHealth.Checking(JOB, true, "some problem", failures, BASE);
    return new NodeHealth(well.quorum(), 1, 0, 0, well.store(), List.of(checking));
  }

  private static boolean isNeeded(NodeHealth... nodes) {
    return BasesInUse.areAllBelow(JOB, BASE, List.of(nodes));
  }

  private static NodeHealth node(boolean behind, long base, int missingCopies) {
    return new NodeHealth(
        new NodeHealth.Quorum(true, false, ""),
        1,
        0,
        0,
        new NodeHealth.Store(0, missingCopies, null),
        List.of(new NodeHealth.Checking(JOB, behind, null, 0, base)));
  }
}
