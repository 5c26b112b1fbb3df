package io.cutwatch.cli;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import io.cutwatch.launch.Launcher;
import io.cutwatch.wire.Address;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The commands that manage runs, against three real nodes. */
@Timeout(180)
@Tag("slow")
class ClusterIT {
  @TempDir static Path directory;
  private static String cluster;

  @BeforeAll
  static void up() {
    cluster = local("up").out().strip();
  }

  @AfterAll
  static void down() {
    assertThat(local("down").err()).contains("stopped 3 nodes");
  }

  @Test
  void theStatusNamesEachNodesCommit() throws Exception {
    Path file = Path.of(System.getProperty(Launcher.SCRIPT)).resolveSibling("../lib/commit");
    String commit = Files.readString(file).strip();
    assertThat(on("status", "--json").expect(0).json().get("nodes").findValuesAsText("commit"))
        .containsOnly(commit);
    assertThat(on("status").expect(0).out()).contains(commit);
  }

  @Test
  void aLiveRunFromStartToDeletion() throws Exception {
    Path spool = directory.resolve("spool");
    try (Running shipper =
        Running.cutwatch(directory, "ship", "--cluster", cluster, "--spool", spool)) {
      shipper.awaitOutput("shipping");
      on("start", "live").expect(0);
      on("watch", "add", "live", "split", "leader@b AND leader@c").expect(0);
      try (Running follow =
          Running.cutwatch(
              directory, "report", "live", "--follow", "--json", "--cluster", cluster)) {
        ProcessBuilder program = new ProcessBuilder(TwoLeaders.command());
        program.environment().put("CUTWATCH_RUN", "live");
        program.environment().put("CUTWATCH_SPOOL", spool.toString());
        try (Running running = new Running(program, directory)) {
          running.outcome().expect(0);
        }
        follow.awaitOutput("term 2");
        assertThat(on("status").expect(0).out()).contains("leader", "connected", "split");
        on("finish", "live", "--roster-seen").expect(0);
        assertThat(follow.outcome().expect(1).json().get("watch").asText()).isEqualTo("split");
      }
      shipper.process.toHandle().destroy();
      shipper.outcome().expect(0);
    }

    on("watch", "add", "live", "late", "leader@a AND leader@b").expect(0);
    assertThat(on("watch", "add", "live", "x", "leader@z").expect(2).err()).contains("roster");
    on("report", "live", "--watch", "late", "--wait", "1m").expect(0);
    on("watch", "rearm", "live", "split").expect(0);
    JsonNode report = on("report", "live", "--json", "--wait", "1m").expect(1).json();
    assertThat(report.at("/watches/0/detections")).hasSize(1);
    assertThat(on("verify", "live").expect(0).out()).contains("Detection 1 of split: verified");
    assertThat(on("explain", "live").expect(0).out())
        .contains("Detection 1 of split", "a sent a message, which b received");
    assertThat(on("explain", "live", 1, "--json").expect(0).json().at("/excerpt/lanes"))
        .isNotEmpty();
    assertThat(on("explain", "live", "--watch", "split", "--near-miss").expect(0).out())
        .contains("near miss");
    assertThat(on("clock", "live", 1, "b").expect(0).json().has("b")).isTrue();

    on("watch", "remove", "live", "split").expect(0);
    assertThat(on("watch", "list", "live").out()).contains("late").doesNotContain("split");
    on("watch", "add", "live", "split", "leader@a AND NOT leader@b").expect(0);
    on("report", "live", "--wait", "1m").expect(1);
    assertThat(on("verify", "live").expect(3).out())
        .contains("Detection 1 of split: unproven", "Detection 2 of split: verified");
    assertThat(on("clock", "live", 1, "b").expect(2).err()).contains("was removed");
    on("delete", "live").expect(0);
    assertThat(on("runs").expect(0).out()).doesNotContain("live");
    on("report", "live").expect(2);
  }

  @Test
  void aSecondClusterOnTheSamePortsIsRefused() {
    int port = Address.parseList(cluster).get(0).port();
    Outcome second =
        Outcome.of("cluster", "up", "--dir", directory.resolve("second"), "--port", port);
    assertThat(second.expect(2).err()).contains("in use");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aNodeThatHasLeftStaysOutOfTheNextUp(boolean hasARun) throws IOException {
    Path other = directory.resolve("shrunk-" + hasARun);
    String nodes =
        Outcome.of("cluster", "up", "--dir", other, "--nodes", 2).expect(0).out().strip();
    try {
      if (hasARun) {
        Outcome.of("start", "used", "--cluster", nodes).expect(0);
      }
      Outcome.of("cluster", "leave", Address.parseList(nodes).get(0), "--cluster", nodes).expect(0);
      Outcome.of("cluster", "down", "--dir", other).expect(0);

      Outcome again = Outcome.of("cluster", "up", "--dir", other, "--json").expect(0);

      assertThat(again.err()).contains("has left the cluster");
      assertThat(again.json().get("nodes")).hasSize(1);
    } finally {
      Outcome.of("cluster", "down", "--dir", other);
    }
  }

  @Test
  void aProcessThatNeverAppearsIsAGapUntilAndAfterItIsAbandoned() throws IOException {
    on("start", "absent", "--roster", "ghost").expect(0);
    on("watch", "add", "absent", "w", "up@ghost").expect(0);
    on("finish", "absent").expect(0);
    assertThat(on("report", "absent").expect(3).out()).contains("ghost", "late");
    on("abandon", "absent", "--process", "ghost").expect(0);
    assertThat(on("report", "absent", "--wait", "1m").expect(3).out()).contains("ghost", "lost");
  }

  @Test
  void aCheckAgreesWithAnEmbeddedOneAndOutlastsARestartOfTheCluster() throws IOException {
    String unfinished = CheckCommandTest.HANDOVER.replace("{\"p\":\"relay\",\"op\":\"end\"}", "");
    Path trace = Files.writeString(directory.resolve("trace.jsonl"), unfinished);
    Path watches =
        Files.writeString(
            directory.resolve("watches.yaml"),
            "ordered: leader[17]@a AND leader[17]@b\nsplit: leader[17]@b AND leader[17]@c\n");
    JsonNode embedded = Outcome.of("check", trace, "--watches", watches, "--json").json();
    JsonNode remote =
        on("check", trace, "--watches", watches, "--json", "--run", "kept").expect(1).json();
    assertThat(remote.findValues("verdict")).isEqualTo(embedded.findValues("verdict"));
    assertThat(remote.findValues("gaps")).isEqualTo(embedded.findValues("gaps"));
    assertThat(remote.findValues("interval")).isEqualTo(embedded.findValues("interval"));

    local("down");
    assertThat(directory.resolve("cluster/node-1.log")).content().contains("a signal asked");
    on("report", "kept", "--patience", "200ms").expect(4);
    assertThat(local("up").out().strip()).isEqualTo(cluster);
    assertThat(on("report", "kept", "--json").expect(1).json().findValues("cut"))
        .isEqualTo(remote.findValues("cut"));
  }

  private static Outcome local(String upOrDown) {
    return Outcome.of("cluster", upOrDown, "--dir", directory.resolve("cluster")).expect(0);
  }

  private static Outcome on(Object... arguments) {
    return Outcome.of(
        Stream.concat(Stream.of(arguments), Stream.of("--cluster", cluster)).toArray());
  }
}
