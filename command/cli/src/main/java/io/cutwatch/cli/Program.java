package io.cutwatch.cli;

import io.cutwatch.cli.console.Terminal;
import io.cutwatch.cli.options.UserCommand;
import io.cutwatch.model.BadInputException;
import io.cutwatch.os.Daemons;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.OptionalInt;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.Stream;

/** The user's program, on this process's terminal. Closing it stops what is still running. */
final class Program implements AutoCloseable {
  private static final Duration GRACE = Duration.ofSeconds(10);

  private final Process process;
  private final Thread copier;

  /**
   * @param keepStdoutClean send its standard output to standard error
   */
  Program(List<String> command, Map<String, String> environment, boolean keepStdoutClean) {
    ProcessBuilder builder = UserCommand.builder(command);
    builder.environment().putAll(environment);
    if (keepStdoutClean) {
      builder.redirectOutput(ProcessBuilder.Redirect.PIPE);
    }
    try {
      process = builder.start();
    } catch (IOException e) {
      throw new BadInputException(String.valueOf(e.getMessage()));
    }
    copier = Daemons.start("program-output", this::copyOutputToStderr);
  }

  private void copyOutputToStderr() {
    try {
      process.getInputStream().transferTo(System.err);
    } catch (IOException e) {
      Terminal.tell("the rest of the program's output is lost: " + e.getMessage());
    }
  }

  OptionalInt awaitExit(Duration timeout) throws InterruptedException {
    if (!process.waitFor(timeout.toNanos(), TimeUnit.NANOSECONDS)) {
      return OptionalInt.empty();
    }
    copier.join(GRACE.toMillis());
    return OptionalInt.of(process.exitValue());
  }

  @Override
  public void close() {
    List<ProcessHandle> family =
        Stream.concat(Stream.of(process.toHandle()), process.descendants()).toList();
    family.forEach(ProcessHandle::destroy);
    long deadline = System.nanoTime() + GRACE.toNanos();
    // An orphan that has ended counts as alive until it is reaped, but has lost its command.
    while (family.stream().anyMatch(p -> p.isAlive() && p.info().command().isPresent())
        && System.nanoTime() - deadline < 0) {
      LockSupport.parkNanos(10_000_000);
    }
    family.forEach(ProcessHandle::destroyForcibly);
  }
}
