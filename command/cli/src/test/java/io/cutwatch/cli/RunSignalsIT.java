package io.cutwatch.cli;

import static org.assertj.core.api.Assertions.assertThat;

import io.cutwatch.launch.Launcher;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A {@code run} that got a signal still reports, and never exits with 0, though no watch held. */
@Timeout(120)
@Tag("slow")
class RunSignalsIT {
  @TempDir Path directory;

  @Test
  void withNoSignalItExitsWith0() throws Exception {
    try (Running run = runAfterTheProbes("exit 0")) {
      run.outcome().expect(0);
    }
  }

  @Test
  void aScriptThatFailsLongAfterItsOwnSignalHasFailed() throws Exception {
    assertFailed("trap : TERM; kill $PPID; sleep 20; exit 7");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "trap '' TERM; kill $PPID; sleep 2; exit 7",
        "kill $PPID $$",
        "trap 'exit 0' TERM; kill $PPID; while :; do sleep 1; done",
        "kill -HUP $PPID; while :; do sleep 1; done"
      })
  void soHasOneThatEndsInAnyOtherWay(String script) throws Exception {
    assertFailed(script);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "trap 'exit 7' TERM; kill -INT $PPID; while :; do sleep 1; done",
        "kill -INT $PPID $$"
      })
  void ctrlCIsNoFailureButLeavesTheRunIncomplete(String script) throws Exception {
    try (Running run = runAfterTheProbes(script)) {
      Outcome outcome = run.outcome().expect(3);
      assertThat(outcome.out()).contains("ordered: never-held").doesNotContain("ERROR");
      assertThat(outcome.err()).contains("cut short");
    }
  }

  @Test
  void afterCtrlCTheJunitFileIsNotAllGreen() throws Exception {
    Path junit = directory.resolve("junit.xml");
    String script = "kill -INT $PPID; while :; do sleep 1; done";
    try (Running run = runAfterTheProbes(script, "--junit=" + junit)) {
      run.outcome().expect(3);
    }
    assertThat(Files.readString(junit)).containsAnyOf("<failure", "<error", "<skipped");
  }

  /** A supervisor knows only the launcher's script, which must pass on which signal it was. */
  @ParameterizedTest
  @CsvSource({"INT, exit 7, 3", "TERM, exit 0, 5", "TERM, -, 5", "HUP, -, 5"})
  void aSignalFromOutsideHasTheSameStatus(String signal, String onTerm, int status)
      throws Exception {
    String script = "trap '" + onTerm + "' TERM; echo ready; while :; do sleep 1; done";
    try (Running run = runAfterTheProbes(script)) {
      run.awaitOutput("ready");
      new ProcessBuilder("sh", "-c", "kill -" + signal + " " + run.process.pid()).start().waitFor();
      assertThat(run.outcome().expect(status).out()).contains("ordered: never-held");
    }
  }

  private void assertFailed(String script) throws Exception {
    try (Running run = runAfterTheProbes(script)) {
      assertThat(run.outcome().expect(5).out()).contains("ordered: never-held", "ERROR: SIGTERM");
    }
  }

  private Running runAfterTheProbes(String script, String... options) throws IOException {
    Path watches = directory.resolve("watches.yaml");
    Files.writeString(watches, "ordered: leader@a AND leader@b\n");
    ProcessBuilder command =
        Launcher.command(
            "run", "--watches=" + watches, "--", "sh", "-c", "\"$@\"; " + script, "sh");
    command.command().addAll(command.command().lastIndexOf("--"), List.of(options));
    command.command().addAll(TwoLeaders.command());
    // A build that runs in the background ignores these.
    command.command().addAll(0, List.of("env", "--default-signal=INT,HUP"));
    return new Running(command, directory);
  }
}
