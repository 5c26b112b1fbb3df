package io.cutwatch.cli.options;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.cutwatch.launch.Launcher;
import io.cutwatch.model.BadInputException;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** Attaches the Java agent to every JVM that a program starts. */
public final class AgentOption {
  private static final String VARIABLE = "JAVA_TOOL_OPTIONS";

  @Option(
      names = "--agent",
      paramLabel = "RULES",
      description = "Attach the Java agent, with this file of rules, to every JVM of the program.")
  @Nullable Path rules;

  /** Has the agent read the rules now, so that a mistake stops the run before it begins. */
  public void checkRules() throws IOException, InterruptedException {
    if (rules == null) {
      return;
    }
    if (Files.exists(rules) && !Files.isRegularFile(rules)) {
      throw new BadInputException(rules + ": it must be a plain file, since each JVM reads it");
    }
    String java = Path.of(System.getProperty("java.home"), "bin", "java").toString();
    Process check =
        new ProcessBuilder(java, "-jar", jar().toString(), rules.toString())
            .redirectOutput(ProcessBuilder.Redirect.DISCARD)
            .start();
    String mistake = new String(check.getErrorStream().readAllBytes(), UTF_8);
    if (check.waitFor() != 0) {
      throw new BadInputException(mistake.strip());
    }
  }

  /** What to add to the program's environment. */
  public Map<String, String> environment() {
    if (rules == null) {
      return Map.of();
    }
    String option = "-javaagent:" + jar() + "=" + rules.toAbsolutePath();
    // The JVM divides the variable at spaces outside quotes, and knows no escapes.
    String quoted = '"' + option.replace("\"", "\"'\"'\"") + '"';
    return Map.of(VARIABLE, (UserCommand.usersValueOf(VARIABLE) + " " + quoted).strip());
  }

  private static Path jar() {
    return Path.of(System.getProperty(Launcher.SCRIPT))
        .resolveSibling("../lib/agent/cutwatch-agent.jar")
        .normalize();
  }
}
