package io.cutwatch.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import com.fasterxml.jackson.databind.JsonNode;
import io.cutwatch.probe.Flag;
import io.cutwatch.probe.Probe;
import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.HashMap;
import java.util.Map;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A run in which a Java process and a Python process talk to each other. */
@Timeout(120)
class MixedLanguagesIT {
  private static final int HANDOFFS = 50;

  /** Leads between each message and its answer. It exits without closing its probe. */
  private static final String PYTHON =
      """
      import cutwatch, sys
      probe = cutwatch.open_probe("python")
      leader, lock = probe.flag("leader"), probe.keyed_flag("lock")
      for turn, line in enumerate(sys.stdin):
          probe.accept_text(line.strip())
          leader.set(True)
          leader.set(False)
          lock.set(turn, True)
          lock.set(turn, False)
          print(probe.stamp_text(), flush=True)
      """;

  @TempDir Path directory;

  /** Hands the lead over properly every time, but once takes a lock while Python has its turn. */
  static final class JavaSide {
    private JavaSide() {}

    public static void main(String[] arguments) throws IOException, InterruptedException {
      Process python =
          new ProcessBuilder("python3", "-c", PYTHON)
              .directory(new File(arguments[0]))
              .redirectError(ProcessBuilder.Redirect.INHERIT)
              .start();
      try (Probe probe = Probe.open("java")) {
        Flag leader = probe.flag("leader");
        for (int turn = 0; turn < HANDOFFS; turn++) {
          leader.set(true);
          leader.set(false);
          probe.keyedFlag("lock").set(turn, true);
          if (turn != 17) {
            probe.keyedFlag("lock").set(turn, false);
          }
          python.outputWriter().append(probe.stampText()).append('\n').flush();
          probe.acceptText(python.inputReader().readLine());
        }
      }
      python.outputWriter().close();
      System.exit(python.waitFor());
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"vector", "direct"})
  void causalityCrossesBetweenTheLanguages(String stamps) throws Exception {
    assumeTrue(
        Arrays.stream(System.getenv("PATH").split(File.pathSeparator))
            .anyMatch(entry -> Files.isExecutable(Path.of(entry, "python3"))),
        "python3 is not installed");
    Path watches =
        Files.writeString(
            directory.resolve("watches.yaml"),
            "two-leaders: leader@java AND leader@python\n"
                + "two-holders: lock[$k]@java AND lock[$k]@python\n");

    Map<String, JsonNode> reports = new HashMap<>();
    try (Running run =
        Running.cutwatch(
            directory,
            "run",
            "--json",
            "--stamps=" + stamps,
            "--watches=" + watches,
            "--",
            Path.of(System.getProperty("java.home"), "bin", "java"),
            "-cp",
            System.getProperty("java.class.path"),
            JavaSide.class.getName(),
            Path.of("..", "..", "clients", "python").toAbsolutePath())) {
      for (JsonNode watch : run.outcome().expect(1).json().get("watches")) {
        reports.put(watch.get("name").asText(), watch);
      }
    }

    assertThat(reports.get("two-leaders").get("verdict").asText()).isEqualTo("never-held");
    assertThat(reports.get("two-holders").get("gaps")).isEmpty();
    assertThat(reports.get("two-holders").get("detections"))
        .extracting(detection -> detection.at("/bindings/k").asText())
        .containsExactly("17");
  }
}
