package io.cutwatch.server;

import static io.cutwatch.node.Patience.eventually;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.tuple;

import io.cutwatch.api.Abandon;
import io.cutwatch.api.ClusterClient;
import io.cutwatch.api.Debugger;
import io.cutwatch.api.HttpNode;
import io.cutwatch.api.LedgerClient;
import io.cutwatch.api.RunFinish;
import io.cutwatch.api.RunStart;
import io.cutwatch.api.StoredHistory;
import io.cutwatch.api.Verdict;
import io.cutwatch.api.WatchReport;
import io.cutwatch.model.Gap;
import io.cutwatch.model.HistoryIds;
import io.cutwatch.model.WatchSpec;
import io.cutwatch.node.peers.RemotePeer;
import io.cutwatch.os.Directories;
import io.cutwatch.probe.Probe;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Nested;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A run ends with a detection on three nodes. Then the first two lose a disk each. */
@Tag("slow")
class TwoLostDisksTest {
  private static final String RUN = "soak";
  private static final int SURVIVOR = 2;

  @TempDir Path root;
  private TestCluster cluster;

  @BeforeEach
  void foundCluster() throws InterruptedException {
    cluster = new TestCluster(root, 3, null);
    cluster.startShipper();
    var split = new WatchSpec("split", "up@a AND up@b", null);
    cluster.client.startRun(RUN, RunStart.watching(List.of(split)));
    eventually(
        "all are members and vote", () -> cluster.client.status().nodes().size() == 3 && allVote());
  }

  private boolean allVote() {
    return IntStream.range(0, 3).allMatch(node -> cluster.ledger(node).status().memberId() != null);
  }

  @AfterEach
  void stopAll() {
    cluster.close();
  }

  @Nested
  class WithTheLedger {
    @BeforeEach
    void loseThem() throws IOException {
      playRun();
      assertThat(cluster.ledger(SURVIVOR).barrier()).succeedsWithin(Duration.ofSeconds(30));
      lose("");
    }

    @Test
    void theDetectionsOnTheThirdDiskCanBeReadOnceItIsForced() {
      eventually("it has no leader", () -> cluster.ledger(SURVIVOR).status().leader() == null);

      var ledger = new LedgerClient(cluster.addresses.get(SURVIVOR), null, Duration.ofSeconds(30));
      ledger.force(Objects.requireNonNull(ledger.outlook().log()));

      eventually("all vote again", TwoLostDisksTest.this::allVote);
      assertThat(readDetections()).isOne();
    }

    private int readDetections() {
      try (Debugger client = connect()) {
        return client.detections(RUN, null, 0, 10).size();
      }
    }
  }

  /** The third node was down for the run, and the stores have disks of their own. */
  @Nested
  class WithTheStores {
    private static final String EARLIER = "earlier";

    private long survivingHistory;
    private byte[] survivingBytes;

    @BeforeEach
    void loseThem() throws IOException {
      storeAnEarlierRunOnTheThird();
      cluster.stop(SURVIVOR);
      playRun();
      lose("store");
      cluster.start(SURVIVOR, NodeConfig.Start.RESTART);
      eventually("all vote again", TwoLostDisksTest.this::allVote);
    }

    private void storeAnEarlierRunOnTheThird() {
      cluster.client.startRun(
          EARLIER, RunStart.watching(List.of(new WatchSpec("up", "up@c", null))));
      try (Probe probe = cluster.probe(EARLIER, "c")) {
        probe.flag("up").set(true);
      }
      cluster.client.finishRun(EARLIER, RunFinish.of(List.of("c")));
      cluster.finalReport(EARLIER);
      StoredHistory stored = cluster.client.histories(EARLIER).get(0);
      survivingHistory = HistoryIds.parse(stored.history());
      survivingBytes =
          cluster.client.readHistory(EARLIER, survivingHistory, 0, (int) stored.length());
      eventually("the third has it", () -> has(SURVIVOR, stored.length()));
    }

    @Test
    void theLossIsNamedAndWhatTheThirdDiskHasGetsThreeCopiesAgain() {
      cluster.client.addWatches(RUN, List.of(new WatchSpec("late", "up@a AND up@b", null)));
      for (String process : List.of("a", "b")) {
        cluster.client.abandon(RUN, new Abandon(Abandon.Kind.PROCESS, process));
      }

      List<WatchReport> watches = cluster.finalReport(RUN).watches();

      assertThat(watches)
          .extracting(WatchReport::name, WatchReport::verdict)
          .containsExactlyInAnyOrder(
              tuple("split", Verdict.DETECTED), tuple("late", Verdict.INCOMPLETE));
      assertThat(watches)
          .filteredOn(watch -> watch.name().equals("late"))
          .flatExtracting(WatchReport::gaps)
          .extracting(Gap::process)
          .contains("a", "b");
      eventually(
          "all have it",
          () -> IntStream.range(0, 3).allMatch(node -> has(node, survivingBytes.length)));
      assertThat(cluster.client.readHistory(EARLIER, survivingHistory, 0, survivingBytes.length))
          .isEqualTo(survivingBytes);
    }

    private boolean has(int node, long length) {
      return new RemotePeer(new HttpNode(cluster.addresses.get(node), null))
          .copies(EARLIER).stream().anyMatch(copy -> copy.length() == length);
    }
  }

  private void playRun() {
    for (String process : List.of("a", "b")) {
      try (Probe probe = cluster.probe(RUN, process)) {
        probe.flag("up").set(true);
      }
    }
    cluster.client.finishRun(RUN, RunFinish.of(List.of("a", "b")));
    assertThat(cluster.finalReport(RUN).watches().get(0).detectionCount()).isOne();
    cluster.stopShipper();
  }

  private void lose(String directory) throws IOException {
    for (int node = 0; node < SURVIVOR; node++) {
      cluster.stop(node);
    }
    for (int node = 0; node < SURVIVOR; node++) {
      Directories.deleteTree(cluster.directory(node).resolve(directory));
      cluster.start(node, NodeConfig.Start.RESTART);
    }
  }

  private Debugger connect() {
    return new ClusterClient(cluster.addresses, null, Duration.ofSeconds(10));
  }
}
