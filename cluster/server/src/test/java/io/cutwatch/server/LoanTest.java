package io.cutwatch.server;

import static io.cutwatch.node.Patience.eventually;
import static org.assertj.core.api.Assertions.assertThat;

import io.cutwatch.api.Debugger;
import io.cutwatch.api.HttpNode;
import io.cutwatch.api.RunStart;
import io.cutwatch.checker.Checker;
import io.cutwatch.checker.Findings;
import io.cutwatch.checker.HistorySource;
import io.cutwatch.checker.base.Base;
import io.cutwatch.model.Conclusion;
import io.cutwatch.model.Detection;
import io.cutwatch.model.HistoryIds;
import io.cutwatch.model.WatchSpec;
import io.cutwatch.node.checking.Borrower;
import io.cutwatch.node.checkpoints.DiskPageFile;
import io.cutwatch.node.checkpoints.Workspace;
import io.cutwatch.node.peers.Job;
import io.cutwatch.node.peers.Peer;
import io.cutwatch.node.peers.Peers;
import io.cutwatch.node.peers.RemotePeer;
import io.cutwatch.probe.Probe;
import io.cutwatch.wire.Address;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Isolated;

/**
 * On a cluster of one, where no second checker races or borrows, beside a node that has nothing to
 * lend.
 */
@Isolated
@Timeout(120)
class LoanTest {
  private static final String RUN = "loan";
  private static final Job JOB = Job.whole(RUN);
  private static final WatchSpec CLASH =
      new WatchSpec("clash", "lock[$k]@$x AND lock[$k]@$y", null);

  @Test
  void aBorrowedCheckpointIsWholeAndAReplacedOneIsNotLent(@TempDir Path root) throws Exception {
    try (var cluster = new TestCluster(root, 1, null);
        var idle = new TestCluster(root.resolve("idle"), 1, null)) {
      List<Address> nodes = List.of(idle.addresses.get(0), cluster.addresses.get(0));
      cluster.startShipper();
      cluster.client.startRun(RUN, RunStart.watching(List.of(CLASH)));
      Peer lender = new RemotePeer(new HttpNode(cluster.addresses.get(0), null));
      Workspace lent = JOB.workspace(cluster.directory(0).resolve("checkers"));
      try (Probe a = cluster.probe(RUN, "a");
          Probe b = cluster.probe(RUN, "b");
          var peers = new Peers(Address.parse("127.0.0.1:1"), lender, () -> nodes, null)) {
        clash(cluster, 1, a, b);
        // An offer waits only so long for the checkpoint that it asks for.
        lender.offer(JOB);
        eventually("the checkpoint is stored", lent::hasCheckpoint);

        Workspace borrowed = new Workspace(root, RUN);
        new Borrower(job -> nodes, peers).accept(JOB, borrowed);
        assertThat(detectionsOnRestoring(cluster.client, borrowed)).isEmpty();

        long edition = lender.offer(JOB).edition();
        assertThat(lender.pages(JOB, edition, 0)).isNotEmpty();
        assertThat(peers.at(nodes.get(0)).pages(JOB, edition, 0)).isEmpty();
        clash(cluster, 2, a, b);
        // A checker stores a checkpoint as it stops.
        cluster.stop(0);
        cluster.start(0, NodeConfig.Start.RESTART);
        clash(cluster, 3, a, b);
        assertThat(lender.pages(JOB, lender.offer(JOB).edition(), 0)).isNotEmpty();
        assertThat(lender.pages(JOB, edition, 0)).isEmpty();
      }
    }
  }

  private static void clash(TestCluster cluster, long number, Probe... holders) {
    List.of(holders).forEach(holder -> holder.keyedFlag("lock").set(number, true));
    eventually("it is detected", () -> cluster.client.report(RUN, 0).lastSequence() == number);
  }

  /** A checker that starts afresh would find the run's detections again. */
  private static List<Detection> detectionsOnRestoring(Debugger client, Workspace workspace)
      throws IOException {
    List<Detection> found = new ArrayList<>();
    Findings findings =
        new Findings() {
          @Override
          public boolean hasRoom() {
            return true;
          }

          @Override
          public void detected(Detection detection) {
            found.add(detection);
          }

          @Override
          public void concluded(Conclusion conclusion) {}
        };
    HistorySource source =
        (id, offset, into, length) ->
            System.arraycopy(client.readHistory(RUN, id, offset, length), 0, into, 0, length);
    try (DiskPageFile pages = workspace.pages()) {
      byte[] state = Objects.requireNonNull(workspace.load()).state();
      Checker checker =
          Checker.restore(
              state, Base.START, new Checker.Resources(source, pages, 1 << 20), findings);
      client
          .histories(RUN)
          .forEach(h -> checker.historyGrew(HistoryIds.parse(h.history()), h.length(), 0));
      IntStream.range(0, 100).forEach(checker::step);
      assertThat(checker.progress(CLASH.name()).terms().get(0).held()).isEqualTo(2);
    }
    return found;
  }
}
