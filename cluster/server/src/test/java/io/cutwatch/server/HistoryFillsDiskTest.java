package io.cutwatch.server;

import static io.cutwatch.node.Patience.eventually;
import static org.assertj.core.api.Assertions.assertThat;

import io.cutwatch.api.RunFinish;
import io.cutwatch.api.RunStart;
import io.cutwatch.model.WatchSpec;
import io.cutwatch.probe.Flag;
import io.cutwatch.probe.Probe;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A run's history is larger than its node's disk. */
@Tag("root")
class HistoryFillsDiskTest {
  private static final int NOTES = 80_000;
  private static final int QUERIES = 2_000;

  @TempDir Path root;

  @BeforeEach
  void mount() throws IOException, InterruptedException {
    Files.createDirectory(root.resolve("node-0"));
    run("mount", "-t", "tmpfs", "-o", "mode=700,size=64M", "disk", "node-0");
  }

  @AfterEach
  void unmount() throws IOException, InterruptedException {
    run("umount", "--lazy", "node-0");
  }

  @Test
  void deletingItLetsTheNextRunBeChecked() throws InterruptedException {
    try (var cluster = new TestCluster(root, 1, null)) {
      cluster.startShipper();
      play(cluster, "large", NOTES);
      eventually(
          "the store has no room left",
          () -> cluster.client.status().nodes().get(0).problems().toString().contains("its log"));

      for (int query = 0; query < QUERIES; query++) {
        assertThat(cluster.client.runs()).hasSize(1);
      }
      cluster.client.deleteRun("large");
      play(cluster, "next", 1);

      assertThat(cluster.finalReport("next").watches().get(0).detectionCount()).isOne();
    }
  }

  private static void play(TestCluster cluster, String run, int notes) {
    cluster.client.startRun(run, RunStart.watching(List.of(new WatchSpec("w", "last@a", null))));
    try (Probe probe = cluster.probe(run, "a")) {
      Flag busy = probe.flag("busy");
      for (int i = 0; i < notes; i++) {
        busy.set(true, i + "x".repeat(900));
        busy.set(false);
      }
      probe.flag("last").set(true);
    }
    cluster.client.finishRun(run, RunFinish.of(List.of("a")));
  }

  private void run(String... command) throws IOException, InterruptedException {
    assertThat(new ProcessBuilder(command).directory(root.toFile()).start().waitFor()).isZero();
  }
}
