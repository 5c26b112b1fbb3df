package io.cutwatch.cli.notify;

import io.cutwatch.cli.options.ExactArguments;
import io.cutwatch.model.BadInputException;
import io.cutwatch.os.Daemons;
import java.io.File;
import java.io.IOException;
import java.io.OutputStream;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.stream.Stream;

/** Starts the user's command. The detection goes to its standard input, and nowhere else. */
public final class CommandHook implements Hook {
  private final ProcessBuilder command;
  private final Duration timeout;

  public CommandHook(
      List<String> words, Duration timeout, Consumer<Map<String, String>> editEnvironment) {
    requireExecutable(words.get(0));
    command =
        new ProcessBuilder(ExactArguments.command(words))
            .inheritIO()
            .redirectInput(ProcessBuilder.Redirect.PIPE);
    editEnvironment.accept(command.environment());
    this.timeout = timeout;
  }

  @Override
  public void deliver(byte[] json) throws IOException, InterruptedException {
    Process process = command.start();
    // A detection may be larger than a pipe, and the command need not read it.
    Daemons.start("hook-input", () -> feed(process, json));
    if (!process.waitFor(TimeUnit.MILLISECONDS.convert(timeout), TimeUnit.MILLISECONDS)) {
      process.descendants().forEach(ProcessHandle::destroyForcibly);
      process.destroyForcibly();
      throw new IOException("the command took longer than --timeout");
    }
    if (process.exitValue() != 0) {
      throw new IOException("the command exited with status " + process.exitValue());
    }
  }

  /** Otherwise a misspelt command would go unnoticed until the first detection. */
  private static void requireExecutable(String program) {
    Stream<File> candidates =
        program.contains("/")
            ? Stream.of(new File(program))
            : Stream.of(System.getenv().getOrDefault("PATH", "").split(File.pathSeparator))
                .map(directory -> new File(directory, program));
    if (candidates.noneMatch(file -> file.isFile() && file.canExecute())) {
      throw new BadInputException(program + ": no such program");
    }
  }

  private static void feed(Process process, byte[] json) {
    try (OutputStream in = process.getOutputStream()) {
      in.write(json);
    } catch (IOException closed) {
      // The command has closed its input. Its exit status says whether it is content.
    }
  }
}
