package io.cutwatch.server;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.tuple;

import io.cutwatch.api.ClusterClient;
import io.cutwatch.api.Debugger;
import io.cutwatch.api.Explanation;
import io.cutwatch.api.RunFinish;
import io.cutwatch.api.RunStart;
import io.cutwatch.model.BadInputException;
import io.cutwatch.model.CutEntry;
import io.cutwatch.model.WatchSpec;
import io.cutwatch.node.Patience;
import io.cutwatch.node.checking.JobPlacement;
import io.cutwatch.node.peers.Job;
import io.cutwatch.node.snapshots.Workspace;
import io.cutwatch.probe.Probe;
import io.cutwatch.wire.Address;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Isolated;

@Timeout(120)
@Isolated
class ExplainTest {
  private static final List<Integer> NODES = List.of(0, 1, 2);
  private static final List<WatchSpec> WATCHES =
      List.of(
          new WatchSpec("split", "leader@a AND leader@b", null),
          new WatchSpec("double-lock", "lock[$k]@$x AND lock[$k]@$y", null));

  @Test
  void everyNodeExplainsALiveRunAndOneThatIsLongOver(@TempDir Path root) throws Exception {
    try (var cluster = new TestCluster(root, NODES.size(), null)) {
      Debugger client = cluster.client;
      cluster.startShipper();
      client.startRun("r", RunStart.watching(WATCHES));
      try (Probe a = cluster.probe("r", "a");
          Probe b = cluster.probe("r", "b")) {
        a.keyedFlag("lock").set(7, true);
        a.keyedFlag("lock").set(7, false, "released");
        b.accept(a.stamp());
        b.keyedFlag("lock").set(7, true);
        a.flag("leader").set(true);
        b.flag("leader").set(true);
        Patience.eventually("it is detected", () -> client.report("r", 0).lastSequence() == 1);
        for (Address node : cluster.addresses) {
          assertThat(explain(node).detection().detection().cut()).allMatch(CutEntry::open);
        }
        a.flag("leader").set(false);
      }
      client.finishRun("r", RunFinish.of(List.of("a", "b")));
      cluster.finalReport("r");
      Explanation whole = explain(cluster.addresses.get(0));
      assertThat(whole.detection().detection().cut())
          .extracting(CutEntry::open, CutEntry::exited)
          .containsExactly(tuple(false, false), tuple(true, true));
      assertThat(whole.excerpt().heard().get(1).event().note()).isEqualTo("released");

      List<Workspace> workspaces =
          NODES.stream()
              .map(
                  n ->
                      new Workspace(
                          Job.whole("r").directory(cluster.directory(n).resolve("checkers"))))
              .toList();
      for (boolean withSnapshots : new boolean[] {true, false}) {
        NODES.parallelStream().forEach(cluster::stop);
        assertThat(workspaces)
            .filteredOn(Workspace::hasSnapshot)
            .hasSizeGreaterThanOrEqualTo(JobPlacement.RACERS);
        for (Workspace workspace : withSnapshots ? List.<Workspace>of() : workspaces) {
          workspace.erase();
        }
        NODES.forEach(node -> cluster.start(node, NodeConfig.Start.RESTART));
        assertThat(client.explainWatch("r", "double-lock").excerpt().lanes())
            .extracting(lane -> lane.interval().terms().get(0))
            .containsExactly("lock[7]@a", "lock[7]@b");
        cluster.addresses.forEach(node -> assertThat(explain(node)).isEqualTo(whole));
      }

      refusesWhatIsNotThere(client);
      client.removeWatch("r", "split");
      client.addWatches("r", List.of(new WatchSpec("split", "lock[7]@a AND lock[7]@b", null)));
      assertThat(client.explainDetection("r", 1, List.of())).isEqualTo(whole.ofRemovedWatch());
    }
  }

  private static Explanation explain(Address node) {
    try (var client = new ClusterClient(List.of(node))) {
      return client.explainDetection("r", 1, List.of());
    }
  }

  private static void refusesWhatIsNotThere(Debugger client) {
    assertThatThrownBy(() -> client.explainDetection("r", 2, List.of()))
        .isInstanceOf(BadInputException.class)
        .hasMessageContaining("no detection 2");
    assertThatThrownBy(() -> client.explainDetection("r", 1, List.of("c")))
        .isInstanceOf(BadInputException.class)
        .hasMessageContaining("has no \"c\"");
    assertThatThrownBy(() -> client.explainWatch("r", "absent"))
        .isInstanceOf(BadInputException.class);
  }
}
