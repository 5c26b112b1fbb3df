package io.cutwatch.node;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.JsonNode;
import io.cutwatch.api.FullReport;
import io.cutwatch.api.Json;
import io.cutwatch.api.Report;
import io.cutwatch.api.Reported;
import io.cutwatch.api.RunFinish;
import io.cutwatch.api.RunStart;
import io.cutwatch.api.Subscription;
import io.cutwatch.api.Verdict;
import io.cutwatch.api.WatchReport;
import io.cutwatch.ledger.LocalLedger;
import io.cutwatch.model.BadInputException;
import io.cutwatch.model.WatchSpec;
import io.cutwatch.os.Directories;
import io.cutwatch.probe.Probe;
import io.cutwatch.probe.StampKind;
import io.cutwatch.probe.scripted.ScriptedProbe;
import io.cutwatch.probe.spool.Spool;
import io.cutwatch.report.TextReport;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(120)
class EmbeddedNodeTest {
  private static final WatchSpec CLASH = new WatchSpec("clash", "lock[$k]@a AND lock[$k]@b", null);
  private static final WatchSpec QUIET = new WatchSpec("quiet", "lock[none]@a", null);
  private static final List<String> ROSTER = List.of("a", "b");

  @Test
  void shipsAndChecksARunInProcess(@TempDir Path root) throws InterruptedException {
    Path spool = root.resolve("spool");
    BlockingQueue<Reported> live = new LinkedBlockingQueue<>();
    try (var node = EmbeddedNode.shipping(root.resolve("node"), spool, "r")) {
      node.startRun("r", RunStart.watching(List.of(CLASH, QUIET)));
      try (Subscription subscription = node.follow("r", 0, live::add);
          Probe a = Probe.builder("a").run("r").spool(spool).open();
          Probe b = Probe.builder("b").run("r").spool(spool).open()) {
        a.keyedFlag("lock").set(1, true);
        b.keyedFlag("lock").set(1, true);
        assertThat(live.take().sequence()).isEqualTo(1);
        assertThat(subscription.ended()).isNotDone();
      }
      node.finishRun("r", RunFinish.of(ROSTER));
      assertThat(node.awaitVerdicts("r", Patience.PATIENCE)).isTrue();
      assertThat(node.report("r", 0).watches())
          .extracting(WatchReport::verdict)
          .containsExactly(Verdict.DETECTED, Verdict.NEVER_HELD);
    }
  }

  @Test
  void aDelayBudgetOutOfRangeIsRefusedAndLeavesTheNameFree(@TempDir Path root) {
    RunStart start = RunStart.watching(List.of(QUIET));
    try (var node = EmbeddedNode.shipping(root.resolve("node"), root.resolve("spool"), "r")) {
      assertThatThrownBy(() -> node.startRun("r", start.detectingWithin(Duration.ofSeconds(1))))
          .isInstanceOf(BadInputException.class)
          .hasMessage("a delay budget is from 20ms to 200ms, not 1000ms");

      node.startRun("r", start.detectingWithin(Duration.ofMillis(200)));
      assertThat(node.report("r", 0).watches()).hasSize(1);
    }
  }

  @Test
  void aStoreThatCannotWriteEndsTheWaitWithItsCause(@TempDir Path root) throws IOException {
    Path spool = root.resolve("spool");
    try (var node = EmbeddedNode.shipping(root.resolve("node"), spool, "r")) {
      node.startRun("r", RunStart.watching(List.of(QUIET)));
      // In one step, since the store may be making a file there.
      Files.move(root.resolve("node/store"), root.resolve("gone"));
      Probe.builder("a").run("r").spool(spool).open().close();
      node.finishRun("r", RunFinish.of(List.of("a")));
      assertThatThrownBy(() -> node.awaitVerdicts("r", Patience.PATIENCE))
          .hasMessageContaining("cannot write its log");
    }
  }

  @Test
  void soDoesASpoolThatCannotBeRead(@TempDir Path root) throws IOException {
    Path spool = root.resolve("spool");
    Probe.builder("a").run("r").spool(spool).open().close();
    for (Path file : Directories.list(new Spool(spool).run("r").directory())) {
      if (file.toString().endsWith(".spool")) {
        Files.writeString(file, "no spool".repeat(1_000));
      }
    }
    try (var node = EmbeddedNode.shipping(root.resolve("node"), spool, "r")) {
      node.startRun("r", RunStart.watching(List.of(QUIET)));
      node.finishRun("r", RunFinish.of(List.of("a")));
      assertThatThrownBy(() -> node.awaitVerdicts("r", Patience.PATIENCE.multipliedBy(3)))
          .hasMessageContainingAll("cannot ship", ".spool");
    }
  }

  @Test
  void aRunWithNoWatchHasNoCleanVerdictWhileItRuns(@TempDir Path root) {
    try (var node = EmbeddedNode.shipping(root.resolve("node"), root.resolve("spool"), "r")) {
      node.startRun("r", RunStart.watching(List.of()));
      assertThat(node.report("r", 0).verdict()).isEqualTo(Verdict.INCOMPLETE);
    }
  }

  @Test
  void aProcessOffTheRosterBindsVariablesAndIsNamed(@TempDir Path root) {
    Path spool = root.resolve("spool");
    var two = new WatchSpec("two", "up@$x AND up@$y", null);
    var all = new WatchSpec("all", "ALL up@*", null);
    try (var node = EmbeddedNode.shipping(root.resolve("node"), spool, "r")) {
      node.startRun("r", new RunStart(List.of("a"), List.of(), List.of(two, all)));
      for (String process : List.of("a", "stray")) {
        try (Probe probe = Probe.builder(process).run("r").spool(spool).open()) {
          probe.flag("up").set(true);
        }
      }
      Patience.eventually(
          "status names it", () -> node.status().runs().get(0).offRoster().contains("stray"));
      node.finishRun("r", RunFinish.of(null));
      assertThat(node.awaitVerdicts("r", Patience.PATIENCE)).isTrue();
      Report report = node.report("r", 1);
      assertThat(report.offRoster()).containsExactly("stray");
      assertThat(TextReport.summary(report)).contains("Not on the roster", "stray");
      assertThat(report.watches())
          .extracting(watch -> watch.detections().get(0).detection().cut().size())
          .containsExactly(2, 1);
    }
  }

  @Test
  void rearmingKeepsWhatHappenedWhileArmedThoughItIsShippedLater(@TempDir Path root) {
    var fixed = new WatchSpec("fixed", "lock[1]@a AND lock[1]@b", null);
    var after = new WatchSpec("after", "lock[2]@a AND lock[2]@b", null);
    long now = System.currentTimeMillis() * 1_000;
    long hour = 3_600_000_000L;
    try (var node = EmbeddedNode.scripted(root, unused -> LocalLedger.inMemory())) {
      node.startRun("r", new RunStart(ROSTER, List.of(), List.of(CLASH, fixed, after, QUIET)));
      for (WatchSpec watch : node.watches("r")) {
        node.rearmWatch("r", watch.name(), now);
        node.rearmWatch("r", watch.name(), now + 1);
      }
      for (int id = 1; id <= 2; id++) {
        ScriptedProbe script = ScriptedProbe.open("r", ROSTER.get(id - 1), id, StampKind.DIRECT, 0);
        for (int key = 1; key <= 2; key++) {
          script.setWall(key == 1 ? now - hour : now + hour);
          script.probe().keyedFlag("lock").set(key, true);
          script.probe().keyedFlag("lock").set(key, false);
        }
        script.probe().close();
        byte[] bytes = script.bytes();
        node.append("r", id, ROSTER.get(id - 1), bytes, 0, bytes.length, 0);
      }
      node.finishRun("r", RunFinish.of(null));
      assertThat(node.awaitVerdicts("r", Patience.PATIENCE)).isTrue();

      List<WatchReport> watches = node.report("r", 10).watches();
      assertThat(watches).extracting(WatchReport::detectionCount).containsExactly(2L, 1L, 1L, 0L);
      assertThat(watches.get(1).detections().get(0).detection().watch()).isEqualTo("fixed");
      assertThat(watches.get(3).verdict()).isEqualTo(Verdict.NEVER_HELD);
    }
  }

  @Test
  void aFullReportHasEveryDetectionOfAFlood(@TempDir Path root) throws IOException {
    int keys = 12_000;
    try (var node = EmbeddedNode.scripted(root, unused -> LocalLedger.inMemory())) {
      node.startRun("r", new RunStart(ROSTER, List.of(), List.of(CLASH, QUIET)));
      for (int id = 1; id <= 2; id++) {
        ScriptedProbe script = ScriptedProbe.open("r", ROSTER.get(id - 1), id, StampKind.DIRECT);
        IntStream.range(0, keys).forEach(key -> script.probe().keyedFlag("lock").set(key, true));
        script.probe().close();
        byte[] bytes = script.bytes();
        node.append("r", id, ROSTER.get(id - 1), bytes, 0, bytes.length, 0);
      }
      node.finishRun("r", RunFinish.of(null));
      assertThat(node.awaitVerdicts("r", Patience.PATIENCE)).isTrue();
      assertThat(node.report("r", 5).watches().get(0).detections()).hasSize(5);

      var out = new ByteArrayOutputStream();
      assertThat(FullReport.write(node, "r", out).verdict()).isEqualTo(Verdict.DETECTED);
      JsonNode watches = Json.MAPPER.readTree(out.toByteArray()).get("watches");
      assertThat(watches.at("/0/detections").findValuesAsText("k"))
          .hasSize(keys)
          .doesNotHaveDuplicates();
      assertThat(watches.at("/0/detections/0/cut/0/interval").asLong()).isEqualTo(1);
      assertThat(watches.at("/1/verdict").asText()).isEqualTo("never-held");
      assertThat(watches.at("/1/detections").isArray()).isTrue();
    }
  }
}
