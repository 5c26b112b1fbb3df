package io.cutwatch.cli;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The soak command: its phases, its clean-up and its options. */
@Tag("slow")
class SoakIT extends SoakFixture {
  @Test
  void inMemoryTheStandardLoadSpansHostsAndMeasuresItsRiseInPhases() throws Exception {
    JsonNode figures = rightAnswers("--transport memory --shippers 2 --seconds 3 --alternate 2");
    assertThat(figures.get("transport").asText()).isEqualTo("memory");
    assertThat(figures.get("hosts").asInt()).isEqualTo(2);
    assertThat(figures.get("os_processes").asInt()).isEqualTo(2);
    assertThat(figures.get("stamp_bytes").asDouble()).isEqualTo(16);
    assertThat(figures.get("phase_pairs").asInt()).isPositive();
    assertThat(figures.get("application_rise_cores").isNumber()).isTrue();
  }

  @Test
  void aFleetOfManyHostsSharesThreeJvms() throws Exception {
    JsonNode figures = rightAnswers("--shape fleet --shippers 7 --nodes 3 --seconds 5 --pairs 0");
    assertThat(figures.get("hosts").asInt()).isEqualTo(7);
    assertThat(figures.get("os_processes").asInt()).isEqualTo(3);
  }

  @Test
  void aProfileHasEachNodeOnceThoughSeveralHostsShareItsMachine() throws Exception {
    Path profile = directory.resolve("profile.md");
    rightAnswers("--transport memory --shippers 2 --seconds 3 --pairs 0 --profile " + profile);
    List<String> rows = Files.readAllLines(profile);
    assertThat(rows).filteredOn(row -> row.startsWith("| node 127.0.0.1:")).hasSize(3);
    assertThat(rows).filteredOn(row -> row.startsWith("| 127.0.0.1 | 3 | 2 |")).hasSize(1);
    assertThat(rows).anyMatch(row -> row.startsWith("| commit |"));
  }

  @Test
  void severalRunsAtOnceAreEachChecked() throws Exception {
    JsonNode figures = rightAnswers("--transport memory --runs 3 --seconds 3 --alternate 1");
    assertThat(figures.get("runs").asInt()).isEqualTo(3);
    assertThat(figures.get("offered_per_s").asInt()).isEqualTo(18_000);
    assertThat(figures.get("os_processes").asInt()).isEqualTo(3);
  }

  @Test
  void killedSoakLeavesNoProcessAndNoData() throws Exception {
    try (Running soak = soak("--seconds 600 --pairs 0 --series " + directory.resolve("s.csv"))) {
      soak.awaitOutput("plants found");
      List<ProcessHandle> descendants = soak.process.descendants().toList();
      soak.process.children().forEach(ProcessHandle::destroyForcibly);
      descendants.forEach(process -> process.onExit().join());
      assertThat(scratch).isEmptyDirectory();
    }
  }

  @Test
  void itsHostsRetireFromAClusterThatOutlastsIt() throws Exception {
    Path data = directory.resolve("cluster");
    String cluster =
        Outcome.of("cluster", "up", "--nodes", 1, "--dir", data).expect(0).out().strip();
    try {
      rightAnswers("--transport memory --shippers 2 --seconds 3 --pairs 0 --cluster " + cluster);
      assertThat(Outcome.of("status", "--cluster", cluster).out()).contains("No hosts");
    } finally {
      Outcome.of("cluster", "down", "--dir", data);
    }
  }

  @ParameterizedTest
  @CsvSource({
    "--scale,0,--scale must be",
    "--scale,NaN,--scale must be",
    "--seconds,0,--seconds must be",
    "--product,.,neither an unpacked release",
    "--alternate,0,--alternate must be",
    "--spread,1025,--spread must be",
    "--spread,-1,--spread must be",
    "--runs,0,--runs must be",
    "--nodes,0,--nodes must be",
    "--retain,-1,--retain must be",
    "--profile,no-such-directory/profile.md,cannot be written",
    "--agents,127.0.0.1:1,needs --cluster"
  })
  void badOptionIsRefusedBeforeAnyNodeStarts(String option, String value, String cause) {
    assertThat(Outcome.of("soak", option, value).expect(2).err())
        .contains(cause)
        .doesNotContain("starting");
  }
}
