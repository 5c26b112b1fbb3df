package io.cutwatch.launch;

import io.cutwatch.api.DebuggerException;
import io.cutwatch.model.Projects;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Starts {@code cutwatch} commands through the launcher script, which alone knows their JVM flags.
 * The process of a {@code node} or {@code ship} command is the JVM itself, so its id is the one to
 * signal and to measure.
 */
public final class Launcher {
  /** The system property that holds the script's path. */
  public static final String SCRIPT = "cutwatch.launcher";

  /** The system property that holds the id of a process which this one must not outlive. */
  public static final String PARENT_PID = "cutwatch.parentPid";

  private Launcher() {}

  /** The credential that commands take from the environment which they inherit, if any. */
  public static @Nullable Path inheritedCredential() {
    String file = System.getenv("CUTWATCH_CREDENTIAL");
    return file == null ? null : Path.of(file);
  }

  /** A command that stops by itself if this process dies. */
  public static ProcessBuilder command(String... arguments) {
    ProcessBuilder command = detachedCommand(arguments);
    String tie = "-D" + PARENT_PID + "=" + ProcessHandle.current().pid();
    command.environment().merge("CUTWATCH_JAVA_OPTS", tie, (chosen, added) -> chosen + " " + added);
    return command;
  }

  /** A command that may outlive this process. */
  public static ProcessBuilder detachedCommand(String... arguments) {
    String script = System.getProperty(SCRIPT);
    if (script == null) {
      throw new DebuggerException("start this with the cutwatch script, or set -D" + SCRIPT);
    }
    List<String> command = new ArrayList<>(List.of(script));
    command.addAll(List.of(arguments));
    var process = new ProcessBuilder(command);
    // The runs of `demo` and `soak` have no project, so their shippers must have none.
    process.environment().remove(Projects.VARIABLE);
    return process;
  }
}
