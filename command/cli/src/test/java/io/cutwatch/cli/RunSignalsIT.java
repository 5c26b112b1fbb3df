package io.cutwatch.cli;

import static org.assertj.core.api.Assertions.assertThat;

import io.cutwatch.launch.Launcher;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Whose error it is when {@code run} gets SIGTERM. */
@Timeout(120)
class RunSignalsIT {
  @TempDir Path directory;

  @ParameterizedTest
  @ValueSource(
      strings = {
        "trap 'trap \"exit 1\" TERM' TERM; kill $$ $PPID; while :; do sleep 1; done",
        "sleep 100 & trap 'wait $! || exit 1' TERM; kill $PPID; wait; exit 1"
      })
  void anErrorThatStoppingCausesIsNoFailure(String script) throws Exception {
    try (Running run = run(script)) {
      assertThat(run.outcome().expect(3).out()).doesNotContain("ERROR");
    }
  }

  @Test
  @ExpectedToFail(
      value = "it cannot be told from a program that has to be stopped",
      withExceptions = AssertionError.class)
  void aScriptThatFailsLongAfterItsOwnSignalHasFailed() throws Exception {
    try (Running run = run("trap : TERM; kill $PPID; sleep 20; exit 7")) {
      run.outcome().expect(5);
    }
  }

  private Running run(String script) throws IOException {
    Path watches = Files.writeString(directory.resolve("watches.yaml"), "w: up@a\n");
    return new Running(
        Launcher.command("run", "--watches=" + watches, "--", "sh", "-c", script), directory);
  }
}
