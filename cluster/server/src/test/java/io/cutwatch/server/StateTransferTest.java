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
import io.cutwatch.node.checking.Lenders;
import io.cutwatch.node.peers.Job;
import io.cutwatch.node.peers.Peer;
import io.cutwatch.node.peers.Peers;
import io.cutwatch.node.peers.RemotePeer;
import io.cutwatch.node.snapshots.DiskPageFile;
import io.cutwatch.node.snapshots.Workspace;
import io.cutwatch.probe.Probe;
import io.cutwatch.wire.Address;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Isolated;

/** Over HTTP, from a cluster of one, beside a node that has nothing to offer. */
@Isolated
@Timeout(120)
@Tag("slow")
class StateTransferTest {
  private static final String RUN = "transfer";
  private static final Job JOB = Job.whole(RUN);
  private static final WatchSpec CLASH =
      new WatchSpec("clash", "lock[$k]@$x AND lock[$k]@$y", null);

  @Test
  void aSnapshotArrivesWholeThoughLaterOnesAreStoredAndNotOnceItsLenderRestarts(@TempDir Path root)
      throws Exception {
    try (var cluster = new TestCluster(root, 1, null);
        var idle = new TestCluster(root.resolve("idle"), 1, null)) {
      List<Address> nodes = List.of(idle.addresses.get(0), cluster.addresses.get(0));
      cluster.startShipper();
      cluster.client.startRun(RUN, RunStart.watching(List.of(CLASH)));
      Peer lender = new RemotePeer(new HttpNode(cluster.addresses.get(0), null));
      var kept = new Workspace(JOB.directory(cluster.directory(0).resolve("checkers")));
      try (Probe a = cluster.probe(RUN, "a");
          Probe b = cluster.probe(RUN, "b");
          var peers = new Peers(Address.parse("127.0.0.1:1"), lender, () -> nodes, null)) {
        clash(cluster, 1, a, b);
        storeSnapshot(lender, kept);
        Lenders.Found found =
            Lenders.among(peers, nodes, JOB, Set.of(Peer.Index.OPEN, Peer.Index.BEHIND));
        for (int number = 2; number < 5; number++) {
          clash(cluster, number, a, b);
          storeSnapshot(lender, kept);
        }

        assertThat(detectionsOnRestoring(cluster.client, found, root.resolve("copy")))
            .extracting(detection -> detection.bindings().get("k"))
            .containsExactlyInAnyOrder("2", "3", "4");

        cluster.stop(0);
        cluster.start(0, NodeConfig.Start.RESTART);
        clash(cluster, 5, a, b);
        assertThat(found.chunks().apply(0)).isEmpty();
      }
    }
  }

  /** An offer waits only so long for the snapshot that it asks for. */
  private static void storeSnapshot(Peer lender, Workspace kept) {
    long before = kept.storedMicros();
    lender.offer(JOB);
    eventually("a snapshot is stored", () -> kept.storedMicros() != before);
  }

  private static void clash(TestCluster cluster, long number, Probe... holders) {
    List.of(holders).forEach(holder -> holder.keyedFlag("lock").set(number, true));
    eventually("it is detected", () -> cluster.client.report(RUN, 0).lastSequence() == number);
  }

  /** A checker that starts afresh would find the run's detections again. */
  private static List<Detection> detectionsOnRestoring(
      Debugger client, Lenders.Found offered, Path copy) throws IOException {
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
    try (var disk = new DiskPageFile(copy)) {
      var pages = offered.transferTo(disk);
      byte[] state = offered.manifest().state();
      Checker checker =
          Checker.restore(
              state, Base.START, new Checker.Resources(source, pages, 1 << 20), findings);
      client
          .histories(RUN)
          .forEach(h -> checker.historyGrew(HistoryIds.parse(h.history()), h.length(), 0));
      IntStream.range(0, 100).forEach(checker::step);
      assertThat(checker.progress(CLASH.name()).terms().get(0).held()).isEqualTo(8);
    }
    return found;
  }
}
