package io.cutwatch.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.params.provider.Arguments.arguments;

import com.fasterxml.jackson.databind.JsonNode;
import io.cutwatch.launch.Launcher;
import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.MethodSource;

/** Runs all the recipes' watches, as the docs have them, on real processes that are disturbed. */
@Timeout(300)
@Tag("slow")
class DisturbedRecipesIT {
  private static final Path PROGRAM = Path.of("src/test/python/disturbed_recipes.py");
  private static final String ROSTER = "driver,worker-1,worker-2,db-1,db-2,billing,depot";

  @TempDir Path directory;

  /** Each with whether the run has a retention. */
  static Stream<Arguments> disturbances() {
    return Stream.concat(
        Stream.of("kill", "restart", "fork", "thread").map(how -> arguments(how, false)),
        Stream.of("kill", "fork").map(how -> arguments(how, true)));
  }

  @ParameterizedTest
  @MethodSource("disturbances")
  void allStayQuietOnTheCorrectProgram(String how, boolean trimmed) throws Exception {
    assertThat(
            run(how, "correct", trimmed)
                .expect(0)
                .json()
                .get("watches")
                .findValuesAsText("verdict"))
        .containsOnly("never-held");
  }

  /** A fact is contradicted once by the same process, and once by another. */
  @ParameterizedTest
  @MethodSource("disturbances")
  void eachFindsItsBug(String how, boolean trimmed) throws Exception {
    List<String> found = new ArrayList<>();
    for (JsonNode watch : run(how, "broken", trimmed).expect(1).json().get("watches")) {
      for (JsonNode detection : watch.get("detections")) {
        String bindings = detection.get("bindings").toString();
        found.add(
            watch.get("name").asText()
                + (bindings.contains("same") ? " same" : "")
                + (bindings.contains("other") ? " other" : "")
                + (bindings.contains("early") ? " early" : ""));
      }
    }

    // A forked child is another process, and one of the same name.
    List<String> ofTwoProcesses = List.of("out-of-order same", "diverged same");
    assertThat(found.removeAll(ofTwoProcesses)).isEqualTo(how.equals("fork"));
    assertThat(found)
        .containsOnly(
            "two-leaders",
            "two-holders",
            "no-primary",
            "deadlock",
            "paid-twice same",
            "paid-twice other",
            "out-of-order other",
            "diverged other",
            "out-of-order-in-one same",
            "overwritten same",
            "two-votes same",
            "unpaid",
            "stale-read",
            "stuck");
  }

  private Outcome run(String how, String program, boolean trimmed) throws Exception {
    Path watches = directory.resolve("watches.yaml");
    Files.writeString(watches, String.join("", new Recipe("recipes.md").blocks("yaml")));
    List<String> python = List.of("python3", PROGRAM.toAbsolutePath().toString(), how, program);
    if (trimmed) {
      return runWithARetention(watches, new ProcessBuilder(python));
    }
    ProcessBuilder command = Launcher.command("run", "--json", "--watches=" + watches, "--");
    command.command(Stream.concat(command.command().stream(), python.stream()).toList());
    return Running.toEnd(withTheProbe(command).redirectInput(new File("/dev/null")), directory);
  }

  /** The disturbance comes once history from after the first facts has been trimmed. */
  private Outcome runWithARetention(Path watches, ProcessBuilder python) throws Exception {
    Path nodes = directory.resolve("cluster");
    Path spool = directory.resolve("spool");
    String cluster =
        "--cluster="
            + Outcome.of("cluster", "up", "--dir", nodes, "--nodes", 1).expect(0).out().strip();
    python.environment().putAll(Map.of("CUTWATCH_RUN", "r", "CUTWATCH_SPOOL", spool.toString()));
    try (Running shipper = Running.cutwatch(directory, "ship", cluster, "--spool", spool)) {
      shipper.awaitOutput("shipping");
      Outcome.of("start", "r", cluster, "--watches", watches, "--retain=1s", "--roster", ROSTER)
          .expect(0);
      try (Running driver = new Running(withTheProbe(python), directory)) {
        driver.awaitOutput("waiting for the end of input");
        long factsMicros = 1_000 * System.currentTimeMillis();
        while (trimmedMicros(cluster) <= factsMicros) {
          Thread.sleep(100);
        }
        driver.process.getOutputStream().close();
        driver.outcome().expect(0);
      }
      Outcome.of("finish", "r", cluster).expect(0);
      return Outcome.of("report", "r", cluster, "--wait=4m", "--json");
    } finally {
      Outcome.of("cluster", "down", "--dir", nodes);
    }
  }

  private static long trimmedMicros(String cluster) throws IOException {
    JsonNode status = Outcome.of("status", cluster, "--json").json();
    return status.at("/runs/0/retention/trimmed_micros").asLong();
  }

  private static ProcessBuilder withTheProbe(ProcessBuilder command) {
    Path probe = Path.of("../../clients/python").toAbsolutePath();
    command.environment().put("PYTHONPATH", probe.toString());
    return command;
  }
}
