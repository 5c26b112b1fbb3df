package io.cutwatch.server;

import static org.assertj.core.api.Assertions.assertThat;

import io.cutwatch.api.RunFinish;
import io.cutwatch.api.RunStart;
import io.cutwatch.model.WatchSpec;
import io.cutwatch.node.EmbeddedNode;
import io.cutwatch.probe.Probe;
import io.cutwatch.report.HtmlReport;
import io.cutwatch.server.http.ReportAssets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(180)
class HtmlDiagramsTest {
  private static final String NOTE = "\"><b>größe</b>";

  @Test
  void aReportInAFileDrawsItsDiagramsAndKeepsNotesAsText(@TempDir Path root) throws Exception {
    Path file = root.resolve("report.html");
    Path spool = root.resolve("spool");
    try (var node = EmbeddedNode.shipping(root.resolve("node"), spool, "r")) {
      var watch = new WatchSpec("both", "up@a AND up@b", null);
      node.startRun("r", new RunStart(List.of("a", "b"), List.of(), List.of(watch)));
      for (String process : List.of("a", "b")) {
        try (Probe probe = Probe.builder(process).run("r").spool(spool).open()) {
          probe.flag("up").set(true, NOTE);
        }
      }
      node.finishRun("r", RunFinish.of(null));
      assertThat(node.awaitVerdicts("r", Duration.ofMinutes(1))).isTrue();
      var diagrams =
          ReportAssets.drawing(Map.of(1L, node.explainDetection("r", 1, List.of()).excerpt()));
      Files.writeString(file, HtmlReport.of(node.report("r", 5), null, diagrams));
    }
    try (var browser = new Browser(root)) {
      browser.open(file.toUri().toString());
      browser.await(".diagram", NOTE);

      assertThat(browser.countShown("rect.interval")).isEqualTo(2);
      assertThat(browser.count("b")).isZero();
      assertThat(browser.errors()).isEmpty();
    }
  }
}
