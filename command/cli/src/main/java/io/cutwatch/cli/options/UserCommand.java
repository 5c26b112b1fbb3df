package io.cutwatch.cli.options;

import io.cutwatch.model.BadInputException;
import java.io.File;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;

/** Starts a user's command as their shell would have, without what the JVM has changed. */
public final class UserCommand {
  private static final String SET_ASIDE = "CUTWATCH_SET_ASIDE_";

  private UserCommand() {}

  /** Refuses a misspelt command now, since it may not be started for hours. */
  public static ProcessBuilder builder(List<String> words) {
    requireExecutable(words.get(0));
    List<String> command = new ArrayList<>(ExactArguments.command(words));
    // Java 17 passes on its block of SIGQUIT. A name with = in it would be a variable to env.
    if (Boolean.getBoolean("cutwatch.envUnblocksSignals") && !command.get(0).contains("=")) {
      // The JVM handles some signals that the caller ignored, and a child gets their defaults.
      String ignored = "--ignore-signal=" + System.getProperty("cutwatch.ignoredSignals", "");
      command.addAll(0, List.of("env", "--default-signal=QUIT", ignored, "--"));
    }
    ProcessBuilder builder = new ProcessBuilder(command).inheritIO();
    restore(builder.environment());
    return builder;
  }

  /** Undoes what the launcher script has changed for the JVM's own sake. */
  private static void restore(Map<String, String> environment) {
    String locale = System.getProperty("cutwatch.userLcAll");
    if (locale != null) {
      environment.compute("LC_ALL", (name, ours) -> locale.isEmpty() ? null : locale);
    }
    for (String name : List.copyOf(environment.keySet())) {
      if (name.startsWith(SET_ASIDE)) {
        environment.put(name.substring(SET_ASIDE.length()), environment.remove(name));
      }
    }
  }

  /** The value that the user's shell gave a variable, or else empty. */
  static String usersValueOf(String variable) {
    Map<String, String> environment = new HashMap<>(System.getenv());
    restore(environment);
    return environment.getOrDefault(variable, "");
  }

  private static void requireExecutable(String program) {
    Stream<File> candidates =
        program.contains("/")
            ? Stream.of(new File(program))
            : Stream.of(
                    System.getenv()
                        .getOrDefault("PATH", "/bin:/usr/bin")
                        .split(File.pathSeparator, -1))
                .map(directory -> new File(directory.isEmpty() ? "." : directory, program));
    if (!ExactArguments.isAltered(program)
        && candidates.noneMatch(file -> file.isFile() && file.canExecute())) {
      throw new BadInputException(program + ": no such program, or it is not executable");
    }
  }
}
