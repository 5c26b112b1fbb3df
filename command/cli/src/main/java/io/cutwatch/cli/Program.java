package io.cutwatch.cli;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import io.cutwatch.cli.console.Terminal;
import io.cutwatch.cli.options.UserCommand;
import io.cutwatch.model.BadInputException;
import io.cutwatch.os.Daemons;
import java.io.IOException;
import java.math.BigInteger;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.OptionalInt;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.Stream;

/** The user's program, on this process's terminal. Closing it stops what is still running. */
final class Program implements AutoCloseable {
  private static final Duration GRACE = Duration.ofSeconds(10);
  private static final Duration OWN_END = Duration.ofSeconds(1);
  private static final Duration OWN_END_IGNORING_SIGTERM = Duration.ofSeconds(5);
  private static final int SIGTERM = 15;
  private static final Set<Integer> STOPPED = Set.of(128 + 1, 128 + 2, 128 + 9, 128 + 13, 128 + 15);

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

  /**
   * Gives it time to end by itself after a signal that it may have sent. A script that cleans up
   * with {@code kill 0} and then waits for its children first ignores SIGTERM.
   */
  OptionalInt awaitOwnEnd() throws InterruptedException {
    return awaitExit(ignoresSigterm() ? OWN_END_IGNORING_SIGTERM : OWN_END);
  }

  private boolean ignoresSigterm() {
    Path status = Path.of("/proc", Long.toString(process.pid()), "status");
    try {
      return Files.readAllLines(status, ISO_8859_1).stream()
          .filter(line -> line.startsWith("SigIgn:"))
          .anyMatch(line -> new BigInteger(line.split("\\s+", 2)[1], 16).testBit(SIGTERM - 1));
    } catch (IOException e) {
      return false; // It has ended, or this is not Linux.
    }
  }

  /** Whether this is a death by SIGHUP, SIGINT, SIGKILL, SIGPIPE or SIGTERM. */
  static boolean isOfBeingStopped(int status) {
    return STOPPED.contains(status);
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
