package io.cutwatch.cli.notify;

import io.cutwatch.cli.options.UserCommand;
import io.cutwatch.os.Daemons;
import java.io.IOException;
import java.io.OutputStream;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.TimeUnit;

/** Starts the user's command. The detection goes to its standard input, and nowhere else. */
public final class CommandHook implements Hook {
  private final ProcessBuilder command;
  private final Duration timeout;

  public CommandHook(List<String> words, Duration timeout) {
    command = UserCommand.builder(words).redirectInput(ProcessBuilder.Redirect.PIPE);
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

  private static void feed(Process process, byte[] json) {
    try (OutputStream in = process.getOutputStream()) {
      in.write(json);
    } catch (IOException closed) {
      // The command has closed its input. Its exit status says whether it is content.
    }
  }
}
