package io.cutwatch.server;

import static io.cutwatch.node.Patience.eventually;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import io.cutwatch.api.Debugger;
import io.cutwatch.api.Report;
import io.cutwatch.api.RunFinish;
import io.cutwatch.api.RunStart;
import io.cutwatch.api.StoredHistory;
import io.cutwatch.model.WatchSpec;
import io.cutwatch.node.EmbeddedNode;
import io.cutwatch.node.exports.ExportFile;
import io.cutwatch.probe.Probe;
import io.cutwatch.server.rocksdb.DiskTable;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** A cluster's run, opened from its export, answers as the cluster does. */
@Timeout(240)
@Tag("slow")
class ExportTest {
  private static final String RUN = "soak";
  private static final WatchSpec LOCK = new WatchSpec("lock", "lock[$k]@$a AND lock[$k]@$b", null);
  private static final WatchSpec LATER = new WatchSpec("later", "last@a AND last@b", null);

  @TempDir Path root;

  @Test
  void aSpreadRunWithManyDetectionsAndAGapWhileANodeIsDown() throws Exception {
    try (var cluster = new TestCluster(root, 4, null)) {
      cluster.startShipper();
      cluster.client.startRun(
          RUN, new RunStart(List.of("a", "b", "absent"), List.of(), List.of(LOCK)).withSpread(2));
      try (Probe a = cluster.probe(RUN, "a");
          Probe b = cluster.probe(RUN, "b")) {
        overlap(a, b, 100_000);
        List.of(a, b).forEach(each -> each.flag("last").set(true));
      }
      cluster.client.finishRun(RUN, RunFinish.of(null));
      Report report = settled(cluster.client);
      assertThat(report.watches().get(0).detectionCount()).isEqualTo(100_000);
      assertThat(report.watches().get(0).gaps()).isNotEmpty();
      cluster.stop(0);

      assertOpensAlike(cluster.client, 99_999);
    }
  }

  @Test
  void aTrimmedRun() throws Exception {
    try (var cluster = new TestCluster(root, 1, null)) {
      Debugger client = cluster.client;
      cluster.startShipper();
      client.startRun(
          RUN,
          new RunStart(List.of("a", "b"), List.of(), List.of(LOCK))
              .retaining(Duration.ofSeconds(1)));
      try (Probe a = cluster.probe(RUN, "a");
          Probe b = cluster.probe(RUN, "b")) {
        overlap(a, b, 3);
        eventually("they are detected", () -> client.detections(RUN, null, 0, 9).size() == 3);
        long confirmed = client.histories(RUN).stream().mapToLong(StoredHistory::length).sum();
        eventually(
            "they are trimmed",
            () -> {
              for (int i = 0; i < 100; i++) {
                b.accept(a.stamp());
                a.accept(b.stamp());
                List.of(a, b).forEach(each -> each.keyedFlag("tick").mark("now"));
              }
              var retention = requireNonNull(client.status().runs().get(0).retention());
              return retention.trimmedBytes() > confirmed + 20_000;
            });
        List.of(a, b).forEach(each -> each.flag("last").set(true));
      }
      client.finishRun(RUN, RunFinish.of(null));

      assertOpensAlike(client, 1);
    }
  }

  private static void overlap(Probe a, Probe b, int keys) {
    for (int key = 0; key < keys; key++) {
      for (Probe holder : List.of(a, b)) {
        holder.keyedFlag("lock").set(key, true);
        holder.keyedFlag("lock").set(key, false);
      }
    }
  }

  private void assertOpensAlike(Debugger cluster, long sequence) throws IOException {
    Report report = settled(cluster);
    Path file = root.resolve("export");
    try (OutputStream out = Files.newOutputStream(file)) {
      cluster.export(RUN, out);
    }
    try (Debugger opened =
        EmbeddedNode.opened(
            root.resolve("opened"), new ExportFile(file), DiskTable::spillingLedger)) {
      assertThat(opened.report(RUN, 10)).isEqualTo(report);
      assertThat(opened.explainDetection(RUN, sequence, List.of()))
          .isEqualTo(cluster.explainDetection(RUN, sequence, List.of()));
      List.of(cluster, opened).forEach(each -> each.addWatches(RUN, List.of(LATER)));
      assertThat(settled(opened)).isEqualTo(settled(cluster));
      assertThat(opened.detections(RUN, LATER.name(), 0, 9)).hasSize(1);
    }
  }

  private static Report settled(Debugger debugger) {
    assertThat(debugger.awaitVerdicts(RUN, Duration.ofMinutes(2))).isTrue();
    return debugger.report(RUN, 10);
  }
}
