package io.cutwatch.cli;

import static org.assertj.core.api.Assertions.assertThat;

import io.cutwatch.api.RunFinish;
import io.cutwatch.api.RunStart;
import io.cutwatch.cli.options.ReportOptions;
import io.cutwatch.model.WatchSpec;
import io.cutwatch.node.EmbeddedNode;
import io.cutwatch.probe.Probe;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(120)
class ReportWriterTest {
  private static final int KEYS = 10;

  @Test
  void aFinalReportKnowsThatAnIdleHolderOverlapped(@TempDir Path root) throws Exception {
    Path spool = root.resolve("spool");
    try (var node = EmbeddedNode.shipping(root.resolve("node"), spool, "r")) {
      var watch = new WatchSpec("clash", "leader@a AND lock[$k]@b", null);
      node.startRun("r", RunStart.watching(List.of(watch)));
      try (Probe a = Probe.builder("a").run("r").spool(spool).open();
          Probe b = Probe.builder("b").run("r").spool(spool).open()) {
        a.flag("leader").set(true);
        for (int key = 0; key < KEYS; key++) {
          b.keyedFlag("lock").set(key, true);
          while (node.detections("r", null, key, 1).isEmpty()) {
            Thread.sleep(1);
          }
        }
      }
      node.finishRun("r", RunFinish.of(List.of("a", "b")));
      assertThat(node.awaitVerdicts("r", Duration.ofMinutes(1))).isTrue();

      var options = new ReportOptions();
      options.junit = root.resolve("report.xml");
      new ReportWriter(options, node, "r", null).writeFiles();
      assertThat(Files.readAllLines(options.junit))
          .filteredOn(line -> line.contains("They also overlapped on the wall clock"))
          .hasSize(KEYS);
    }
  }
}
