package io.cutwatch.cli;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.cutwatch.launch.Launcher;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The packaged command, through its launcher script. */
@Timeout(120)
class LauncherIT {
  @TempDir Path directory;
  private Path watches;

  @BeforeEach
  void writeWatches() throws IOException {
    watches =
        Files.writeString(
            directory.resolve("watches.yaml"),
            "ordered: leader@a AND leader@b\nsplit: leader@b AND leader@c\n");
  }

  @Test
  void aCopyChecksStandardInputInAnyLocale() throws Exception {
    String script =
        """
        cp -R "${1%/bin/cutwatch}" 'a b' && ln -s 'a b'/bin/cutwatch link &&
        name=$(printf '\\303\\251') && echo "$name: up@$name" > "$name.yaml" &&
        echo '{"p":"\\u00e9","op":"set","flag":"up","value":true}' |
          LC_ALL=C ./link check - --watches "$name.yaml" --json
        """;
    ProcessBuilder shell =
        new ProcessBuilder("sh", "-c", script, "sh", System.getProperty(Launcher.SCRIPT));
    try (Running check = new Running(shell.directory(directory.toFile()), directory)) {
      Outcome outcome = check.outcome().expect(1);
      assertThat(outcome.json().at("/watches/0/name").asText()).isEqualTo("é");
      assertThat(outcome.err()).isEmpty();
    }
  }

  @Test
  void aProgramKeepsItsVariables() throws Exception {
    List<String> names =
        List.of("home", "java", "flags", "server", "jvm", "pid", "JAVA_TOOL_OPTIONS");
    ProcessBuilder command = Launcher.command("run", "--watches", watches.toString(), "--", "env");
    names.forEach(name -> command.environment().put(name, "mine"));
    command.environment().put("JAVA_HOME", System.getProperty("java.home"));
    command.environment().remove("PATH");
    try (Running running = new Running(command, directory)) {
      assertThat(running.outcome().expect(3).out().lines())
          .containsAll(names.stream().map(name -> name + "=mine").toList());
    }
  }

  @Test
  void aProgramKeepsItsShellsFunctionsAndOptions() throws Exception {
    String script = "fail \"$UNSET\"; echo $SHELLOPTS";
    ProcessBuilder command =
        Launcher.command("run", "--watches=" + watches, "--", "bash", "-c", script);
    command.environment().put("BASH_FUNC_fail%%", "() { echo mine; }");
    command.environment().put("SHELLOPTS", "errexit:pipefail");
    try (Running running = new Running(command, directory)) {
      assertThat(running.outcome().expect(3).out()).contains("mine", "errexit", "pipefail");
    }
  }

  @ParameterizedTest
  @CsvSource({
    "ignore, 5, PLAIN=1",
    "default, 0, PLAIN=1",
    "ignore, 5, POSIXLY_CORRECT=1",
    "default, 0, POSIXLY_CORRECT=1"
  })
  void aProgramIgnoresTheSignalsThatItsCallerDoes(String action, int ignored, String variable)
      throws Exception {
    String file = watches.toString();
    ProcessBuilder command =
        Launcher.command("run", "--watches", file, "--", "env", "--list-signal-handling", "true");
    String chosen = "--" + action + "-signal=HUP,QUIT,PIPE,USR2,XFSZ";
    command.command().addAll(0, List.of("env", "--default-signal", chosen, variable));
    try (Running running = new Running(command, directory)) {
      assertThat(running.outcome().expect(3).err().lines().filter(l -> l.endsWith(": IGNORE")))
          .hasSize(ignored);
    }
  }

  @Test
  void aProgramHasNoSignalBlocked() throws Exception {
    String file = watches.toString();
    ProcessBuilder command =
        Launcher.command("run", "--watches", file, "--", "grep", "SigBlk", "/proc/self/status");
    try (Running running = new Running(command, directory)) {
      assertThat(running.outcome().expect(3).out()).contains("SigBlk:\t0000000000000000");
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"check", "node"})
  void aJvmThatCannotStartIsTheDebuggersFailure(String name) throws Exception {
    ProcessBuilder command = Launcher.command(name, "--help");
    command.environment().put("CUTWATCH_JAVA_OPTS", "-Xmx1k");
    try (Running running = new Running(command, directory)) {
      assertThat(running.outcome().expect(4).out()).isEmpty();
    }
  }

  @Test
  void aKilledJvmIsTheDebuggersFailure() throws Exception {
    try (Running check = Running.cutwatch(directory, "check", "-", "--watches", watches)) {
      jvmOf(check).destroyForcibly();
      check.outcome().expect(4);
    }
  }

  @Test
  void aSignalReachesTheJvm() throws Exception {
    try (Running check = Running.cutwatch(directory, "check", "-", "--watches", watches)) {
      ProcessHandle jvm = jvmOf(check);
      check.process.toHandle().destroy();
      check.outcome().expect(128 + 15);
      assertThat(jvm.isAlive()).isFalse();
    }
  }

  @Test
  void runReportsOnAProgramAndKeepsItsOutputOutOfTheJson() throws Exception {
    try (Running run = run(TwoLeaders.command(), "--json")) {
      Outcome outcome = run.outcome().expect(1);
      assertThat(outcome.json().findValuesAsText("verdict"))
          .containsExactly("never-held", "detected");
      assertThat(outcome.err()).contains("the program's own output");
    }
  }

  @Test
  void runStopsTheProgramAtTheFirstDetection() throws Exception {
    try (Running run = run(TwoLeaders.command("and-wait"), "--stop-at-first")) {
      assertThat(run.outcome().expect(1).out())
          .contains("split: DETECTED", "term 2", "The run was cut short");
    }
  }

  @Test
  void runStillReportsAfterASignal() throws Exception {
    try (Running run = run(TwoLeaders.command("and-wait"))) {
      run.awaitOutput("Detection 1 of split");
      run.process.toHandle().destroy();
      assertThat(run.outcome().expect(1).out()).contains("ordered: never-held");
    }
  }

  @Test
  void runRefusesAnUnknownProcessAndStillAnswersTheOtherWatches() throws Exception {
    Files.writeString(watches, "ordered: leader@a AND leader@b\ntypo: leader@nobody\n");
    try (Running run = run(TwoLeaders.command())) {
      Outcome outcome = run.outcome().expect(2);
      assertThat(outcome.err()).contains("watches.yaml:2: ");
      assertThat(outcome.out()).contains("ordered: never-held");
    }
  }

  @Test
  void aProgramWithNoProbeProvesNothing() throws Exception {
    try (Running run = run(List.of("sh", "-c", "exit 0"))) {
      assertThat(run.outcome().expect(3).err()).contains("opened a probe");
    }
  }

  @Test
  void aProgramThatFailsIsAnErrorInEveryReport() throws Exception {
    Files.writeString(watches, "ordered: leader@a AND leader@b\n");
    Path junit = directory.resolve("out.xml");
    Path html = directory.resolve("out.html");
    String error = "the program exited with status 7";
    try (Running run = run(failingAtTheEnd(), "--json", "--junit=" + junit, "--html=" + html)) {
      assertThat(run.outcome().expect(5).json().at("/errors/0/message").asText()).isEqualTo(error);
    }
    assertThat(junit)
        .content()
        .contains("tests=\"2\"", "errors=\"1\"", "<error message=\"" + error);
    assertThat(html).content().contains(error);
  }

  @Test
  void aDetectionOutranksTheProgramsFailure() throws Exception {
    try (Running run = run(failingAtTheEnd())) {
      assertThat(run.outcome().expect(1).out()).contains("ERROR: the program exited with status 7");
    }
  }

  @Test
  void theProgramsFailureOutranksAWatchOnAProcessThatNeverBegan() throws Exception {
    Files.writeString(watches, "late: leader@d\n");
    try (Running run = run(failingAtTheEnd())) {
      assertThat(run.outcome().expect(5).out()).contains("status 7", "unknown process d");
    }
  }

  @Test
  void runSaysWhichSpoolItWaitsFor() throws Exception {
    Path link = directory.resolve("unreadable");
    // Permissions would not stop root.
    String script =
        """
        "$@" && for run in "$CUTWATCH_SPOOL"/*.run; do
          mkdir "$run/0000000000000001-000000000001.spool" && ln -s "$run"/0000000000000001-* "$0"
        done
        """;
    List<String> command = new ArrayList<>(List.of("sh", "-c", script, link.toString()));
    command.addAll(TwoLeaders.command());
    try (Running run = run(command)) {
      run.awaitOutput("whose shipper is failing: Trouble with a spool");
      Files.delete(link.toRealPath());
      run.outcome().expect(1);
    }
  }

  @Test
  void runPassesOnArgumentsThatAreNotUtf8() throws Exception {
    Path got = directory.resolve("got");
    ProcessBuilder command =
        Running.withRawArguments(
            Launcher.command("run", "--watches=" + watches, "--"),
            "sh -c 'printf \"%s|\" \"$@\" >\"$0\"' '"
                + got
                + "'"
                + " $'caf\\xe9' '' $'caf\\xef\\xbf\\xbd' $'\\xc3\\xa9 *' $'caf\\xe8' $'\\xff\\'$x\\n'");
    try (Running run = new Running(command, directory)) {
      run.outcome().expect(3);
    }
    assertThat(got)
        .content(ISO_8859_1)
        .isEqualTo("caf\351||caf\357\277\275|\303\251 *|caf\350|\377'$x\n|");
  }

  private static List<String> failingAtTheEnd() {
    List<String> command = new ArrayList<>(List.of("sh", "-c", "\"$@\"; exit 7", "sh"));
    command.addAll(TwoLeaders.command());
    return command;
  }

  private Running run(List<String> program, String... options) throws IOException {
    List<Object> arguments = new ArrayList<>(List.of("run", "--watches", watches));
    arguments.addAll(List.of(options));
    arguments.add("--");
    arguments.addAll(program);
    return Running.cutwatch(directory, arguments.toArray());
  }

  /**
   * The JVM of a check, once it is reading: more than a pipe holds has been taken from its input.
   */
  private static ProcessHandle jvmOf(Running check) throws IOException {
    OutputStream input = check.process.getOutputStream();
    input.write("\n".repeat(1 << 20).getBytes(UTF_8));
    input.flush();
    return check.process.children().findAny().orElseThrow();
  }
}
