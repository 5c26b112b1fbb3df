package io.cutwatch.server;

import static io.cutwatch.node.Patience.eventually;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;

import io.cutwatch.api.ClusterClient;
import io.cutwatch.api.Debugger;
import io.cutwatch.api.LedgerClient;
import io.cutwatch.api.RunFinish;
import io.cutwatch.api.RunStart;
import io.cutwatch.model.HistoryIds;
import io.cutwatch.model.WatchSpec;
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
import org.junitpioneer.jupiter.ExpectedToFail;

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
    private long history;

    @BeforeEach
    void loseThem() throws IOException {
      cluster.stop(SURVIVOR);
      playRun();
      history = HistoryIds.parse(cluster.client.histories(RUN).get(0).history());
      assertThat(cluster.client.readHistory(RUN, history, 0, 1)).hasSize(1);
      lose("store");
      cluster.start(SURVIVOR, NodeConfig.Start.RESTART);
      assertThat(cluster.client.runs()).hasSize(1);
    }

    @Test
    @ExpectedToFail(
        value = "history is confirmed at two copies",
        withExceptions = AssertionError.class)
    void confirmedHistoryCanStillBeRead() {
      try (Debugger client = connect()) {
        assertThatCode(() -> assertThat(client.readHistory(RUN, history, 0, 1)).hasSize(1))
            .doesNotThrowAnyException();
      }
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
