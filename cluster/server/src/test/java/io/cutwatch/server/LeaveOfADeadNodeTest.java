package io.cutwatch.server;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatNoException;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.cutwatch.api.RunFinish;
import io.cutwatch.api.RunStart;
import io.cutwatch.api.Shortage;
import io.cutwatch.api.StoredHistory;
import io.cutwatch.api.Verdict;
import io.cutwatch.api.WatchReport;
import io.cutwatch.model.WatchSpec;
import io.cutwatch.server.NodeConfig.Start;
import io.cutwatch.wire.Address;
import java.util.List;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A dead node had one of only two copies of a history, and is removed. */
@Tag("slow")
class LeaveOfADeadNodeTest extends LeaveFixture {
  @Test
  void aDeadNodeCanGoThoughTheOthersHaveBeenRestartedSince() throws Exception {
    TestCluster cluster = resources.add(new TestCluster(root, 3, null));
    List<StoredHistory> confirmed = stopTheTwoWithCopies(cluster, Disk.KEPT, false);

    cluster.client.removeMember(cluster.addresses.get(0));

    assertHasAtLeast(cluster, confirmed);
  }

  @Test
  void aDeadNodeCanGoThoughTheOtherHolderHasBeenKilledSince() throws Exception {
    TestCluster cluster = resources.add(new TestCluster(root, 3, null));
    awaitClean(cluster.client, 3);
    cluster.stop(1);
    NodeProcess second = resources.add(new NodeProcess(cluster, 1));
    awaitClean(cluster.client, 3);
    cluster.startShipper();
    cluster.client.startRun(RUN, RunStart.watching(List.of(new WatchSpec("w", "f@a", null))));
    cluster.stop(2);
    List<StoredHistory> confirmed = confirmAHistory(cluster, false);
    cluster.stop(0);
    second.kill();
    cluster.start(1, Start.RESTART);
    restart(cluster, 2);

    assertThatNoException().isThrownBy(() -> cluster.client.removeMember(cluster.addresses.get(0)));

    assertHasAtLeast(cluster, confirmed);
  }

  @Test
  void aDeadNodeCanGoOnceTheReplacedDiskHasBeenFilled() throws Exception {
    TestCluster cluster = resources.add(new TestCluster(root, 3, null));
    List<StoredHistory> confirmed = stopTheTwoWithCopies(cluster, Disk.REPLACED, false);
    cluster.start(0, Start.RESTART);
    awaitClean(cluster.client, 3);
    cluster.stop(0);

    cluster.client.removeMember(cluster.addresses.get(0));

    assertHasAtLeast(cluster, confirmed);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aLossThatIsAcceptedIsNamedAndBecomesAGap(boolean finished) throws Exception {
    TestCluster cluster = resources.add(new TestCluster(root, 3, null));
    StoredHistory lost = stopTheTwoWithCopies(cluster, Disk.REPLACED, finished).get(0);
    Address dead = cluster.addresses.get(0);
    assertThatThrownBy(() -> cluster.client.shortage(dead)).hasMessageContaining("not leaving");
    assertThatThrownBy(() -> cluster.client.removeMember(dead))
        .hasMessageContaining(Shortage.REFUSAL);

    Shortage shortage = cluster.client.shortage(dead);
    assertThat(shortage.histories())
        .containsExactly(
            new Shortage.History(RUN, lost.history(), finished ? "a" : "?", 0, lost.length()));
    assertThatThrownBy(
            () -> cluster.client.acceptLoss(dead, new Shortage(List.of(), List.of(), List.of())))
        .hasMessageContaining("more would be lost");
    assertThat(cluster.run(RUN).facts().losses()).isEmpty();

    cluster.client.acceptLoss(dead, shortage);
    cluster.client.removeMember(dead);
    cluster.client.addWatches(RUN, List.of(new WatchSpec("late", "f@a", null)));
    cluster.client.finishRun(RUN, RunFinish.of(List.of("a")));
    List<WatchReport> watches = cluster.finalReport(RUN).watches();
    assertThat(watches)
        .extracting(WatchReport::verdict)
        .containsExactly(Verdict.DETECTED, Verdict.INCOMPLETE);
    assertThat(watches.get(1).gaps())
        .anyMatch(
            gap -> lost.history().equals(gap.history()) && gap.reason().contains(dead.toString()));
    awaitClean(cluster.client, 2);
  }
}
