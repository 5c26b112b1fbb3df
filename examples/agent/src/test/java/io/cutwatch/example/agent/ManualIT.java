package io.cutwatch.example.agent;

import static org.assertj.core.api.Assertions.assertThat;

import io.cutwatch.launch.Launcher;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.regex.Pattern;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** The agent's page, and {@code cutwatch run --agent}. */
@Timeout(120)
class ManualIT {
  @TempDir Path directory;

  private static String firstBlock(String language) throws IOException {
    return Pattern.compile("(?s)```" + language + "\n(.*?)```")
        .matcher(Files.readString(Path.of("../../docs/agent.md")))
        .results()
        .findFirst()
        .orElseThrow()
        .group(1);
  }

  private static Outcome runFromTheTop(String script) throws Exception {
    String launched = script.replace("../../../cutwatch", System.getProperty(Launcher.SCRIPT));
    return Outcome.of(
        new ProcessBuilder("bash", "-c", launched).directory(Path.of("../..").toFile()));
  }

  @Test
  void itsFirstExampleFindsTheRaceAndNoneOnceThatIsMended() throws Exception {
    assertThat(Path.of("turns/rules.yaml")).hasContent(firstBlock("yaml"));
    Outcome hasty = runFromTheTop(firstBlock("sh"));
    assertThat(hasty.status()).as(hasty.output()).isOne();
    assertThat(hasty.output()).contains("Detection 1: $file = ledger, $a = Turns-");
    Outcome careful = runFromTheTop(firstBlock("sh").replace("hasty", "careful"));
    assertThat(careful.status()).as(careful.output()).isZero();
  }

  private ProcessBuilder run(Path rules, String... program) {
    ProcessBuilder command =
        Launcher.command(
            "run", "--agent", rules.toString(), "--watches", "turns/watches.yaml", "--");
    command.command().addAll(List.of(program));
    return command;
  }

  @Test
  void aMistakeInTheRulesStopsTheRunBeforeItsProgramStarts() throws Exception {
    Path rules = Files.writeString(directory.resolve("rules.yaml"), "rules:\n- raise: up\n");
    Path started = directory.resolve("started");
    Outcome outcome = Outcome.of(run(rules, "touch", started.toString()));
    assertThat(outcome.status()).isEqualTo(2);
    assertThat(outcome.output()).contains(rules + ":2: a rule needs exactly one of entry");
    assertThat(started).doesNotExist();
  }

  @Test
  void theUsersOwnJavaOptionsStayAndTheRulesMayHaveAnyName() throws Exception {
    Path rules = directory.resolve("Zoe's \"own\" rules=1.yaml");
    Files.writeString(rules, "rules:\n- {mark: working, entry: Once.main, key: $1.length}");
    Path source = directory.resolve("Once.java");
    Files.writeString(
        source,
        "class Once { public static void main(String[] a) { System.out.println(System.getProperty(\"own\")); } }");
    ProcessBuilder command = run(rules, "java", source.toString());
    command.environment().put("JAVA_TOOL_OPTIONS", "-Down=kept");
    Outcome outcome = Outcome.of(command);
    assertThat(outcome.output()).contains("\nkept\n", "1 never-held");
  }
}
