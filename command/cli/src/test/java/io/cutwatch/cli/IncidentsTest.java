package io.cutwatch.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.JsonNode;
import io.cutwatch.api.Incident;
import io.cutwatch.api.Incidents;
import io.cutwatch.api.Json;
import io.cutwatch.api.RunFinish;
import io.cutwatch.api.RunStart;
import io.cutwatch.cli.notify.Cursors;
import io.cutwatch.cli.notify.Hook;
import io.cutwatch.cli.notify.Notifier;
import io.cutwatch.cli.options.ReportOptions;
import io.cutwatch.model.WatchSpec;
import io.cutwatch.node.EmbeddedNode;
import io.cutwatch.probe.Probe;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.Callable;
import java.util.concurrent.FutureTask;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junitpioneer.jupiter.StdIo;
import org.junitpioneer.jupiter.StdOut;

/** A live run in which a clashes with b on every third key, and with c on the others. */
@Timeout(120)
class IncidentsTest {
  private static final WatchSpec CLASH =
      new WatchSpec("clash", "lock[$k]@$x AND lock[$k]@$y", null);

  @TempDir Path root;
  private EmbeddedNode node;
  private List<Probe> probes;

  @BeforeEach
  void start() throws InterruptedException {
    node = EmbeddedNode.shipping(root.resolve("node"), root.resolve("spool"), "r");
    node.startRun("r", RunStart.watching(List.of(CLASH)));
    probes =
        Stream.of("a", "b", "c")
            .map(name -> Probe.builder(name).run("r").spool(root.resolve("spool")).open())
            .toList();
    clash(0, 9);
  }

  @AfterEach
  void stop() {
    probes.forEach(Probe::close);
    node.close();
  }

  @Test
  @StdIo
  void eachDetectionInJsonNamesItsIncident(StdOut out) throws IOException {
    var options = new ReportOptions();
    options.json = true;

    new ReportWriter(options, node, "r", null).print();

    JsonNode watch = Json.MAPPER.readTree(out.capturedString()).at("/watches/0");
    assertThat(watch.findValuesAsText("key_count")).containsExactlyInAnyOrder("3", "6");
    for (JsonNode incident : watch.get("incidents")) {
      assertThat(watch.get("detections"))
          .filteredOn(each -> each.get("incident").equals(incident.get("first")))
          .hasSize(incident.get("detection_count").asInt())
          .allMatch(
              each ->
                  each.findValuesAsText("process").contains(incident.at("/processes/1").asText()));
    }
  }

  @Test
  @StdIo
  void aReportCanKeepToOneIncident(StdOut out) throws IOException {
    new ReportWriter(new ReportOptions(), node, "r", "clash")
        .within(Incidents.having(node, "r", 4))
        .print();

    assertThat(out.capturedString()).contains("3 keys, between a and b");
    assertThat(out.capturedLines())
        .filteredOn(line -> line.contains("Detection "))
        .extracting(line -> line.strip().split("[ :]", -1)[1])
        .containsExactly("1", "4", "7");
    assertThatThrownBy(() -> Incidents.having(node, "r", 10))
        .hasMessageEndingWith("has no incident 10");
  }

  @Test
  void aRearmedWatchKeepsWhatIsKnownAndItsIncidents() {
    node.addWatches("r", List.of(CLASH.named("filed").expecting(null, List.of(Map.of("x", "b")))));
    node.rearmWatch("r", "filed", null);
    probes.forEach(Probe::close);
    node.finishRun("r", RunFinish.of(List.of("a", "b", "c")));
    assertThat(node.awaitVerdicts("r", Duration.ofMinutes(1))).isTrue();

    assertThat(node.report("r", 0).watches().get(1).knownCount()).isEqualTo(6);
    assertThat(node.incidents("r", 0, 9).incidents())
        .last()
        .extracting(Incident::summary)
        .asString()
        .startsWith("6 detections on 3 keys")
        .endsWith("all known");
  }

  @Test
  void aRemovedWatchTakesItsIncidentsWithIt() {
    assertThat(node.incidents("r", 0, 1).counts()).containsExactly(Map.entry("clash", 2));

    node.removeWatch("r", "clash");
    node.addWatches("r", List.of(new WatchSpec("clash", "other@a", null)));

    assertThat(node.incidents("r", 0, 1).incidents()).isEmpty();
  }

  @Test
  void notifyTellsOfAnIncidentAsItBeginsAndOnceMoreWhenItHasGrown() throws Exception {
    BlockingQueue<String> told = new LinkedBlockingQueue<>();
    var refusals = new AtomicInteger();
    Hook hook =
        body -> {
          if (refusals.incrementAndGet() == 2) {
            throw new IOException("429");
          }
          told.add(
              Json.MAPPER.readTree(body).get("summary").asText().replaceFirst("(, over|;).*", ""));
        };
    Callable<Boolean> notify =
        () -> {
          new Notifier(node, "r", hook, Cursors.open(root.resolve("state"))).byIncident(true).run();
          return true;
        };
    var running = new FutureTask<>(notify);
    new Thread(running).start();

    assertThat(List.of(told.take(), told.take()))
        .containsExactlyInAnyOrder("3 keys, between a and b", "6 keys, between a and c");
    clash(9, 15);
    probes.subList(1, 3).forEach(probe -> probe.keyedFlag("lock").set("new", true));
    List<String> later = new ArrayList<>();
    while (!later.contains("1 key, between b and c")) {
      later.add(told.take());
    }
    probes.forEach(Probe::close);
    node.finishRun("r", RunFinish.of(List.of("a", "b", "c")));
    running.get();
    notify.call();

    told.drainTo(later);
    assertThat(later)
        .contains("5 keys, between a and b", "10 keys, between a and c")
        .doesNotHaveDuplicates()
        .hasSizeLessThan(6);
  }

  /** One at a time, so that each key's detection has the next number. */
  private void clash(int fromKey, int toKey) throws InterruptedException {
    for (int key = fromKey; key < toKey; key++) {
      probes.get(0).keyedFlag("lock").set(key, true);
      probes.get(key % 3 == 0 ? 1 : 2).keyedFlag("lock").set(key, true);
      while (node.detections("r", null, key, 1).isEmpty()) {
        Thread.sleep(1);
      }
    }
  }
}
