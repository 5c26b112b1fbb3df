package io.cutwatch.load.rig;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.stream.Collectors.joining;

import io.cutwatch.model.BadInputException;
import java.io.IOException;
import java.io.PrintStream;
import java.lang.ProcessBuilder.Redirect;
import java.net.URLEncoder;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.stream.Stream;

/**
 * A temporary directory and the child processes that use it. None of them outlives this JVM, even
 * if it is killed, because a {@link Sweeper} process cleans up. Thread-safe.
 */
public final class Workspace implements AutoCloseable {
  private static final int LOG_TAIL_CHARS = 2_000;

  private final Path directory;
  private final Process sweeper;
  private final PrintStream toSweeper;
  private final Thread onInterrupt = new Thread(this::sweep, "sweep");

  /** Makes a private directory inside {@code parent}. */
  public Workspace(Path parent) throws IOException {
    if (!Files.isDirectory(parent) || !Files.isWritable(parent)) {
      throw new BadInputException(parent + ": not a writable directory");
    }
    directory = Files.createTempDirectory(parent, "cutwatch-load-").toAbsolutePath();
    sweeper =
        Jvm.sweeper(directory)
            .redirectOutput(Redirect.DISCARD)
            .redirectError(Redirect.INHERIT)
            .start();
    toSweeper = new PrintStream(sweeper.getOutputStream(), true, UTF_8);
    Runtime.getRuntime().addShutdownHook(onInterrupt);
  }

  Path resolve(String name) {
    return directory.resolve(name);
  }

  /** Starts a process whose standard error goes to a log. */
  Process start(ProcessBuilder command, String log) throws IOException {
    Process process = command.redirectError(Redirect.appendTo(resolve(log).toFile())).start();
    adopt(process.pid());
    if (toSweeper.checkError()) {
      process.destroyForcibly();
      throw new IOException("cleaning up has begun");
    }
    return process;
  }

  /** The process will be killed. */
  void adopt(long pid) {
    toSweeper.println(pid);
  }

  /**
   * This {@code cutwatch} command will run once the processes are dead, before the directory is
   * deleted.
   */
  void runAtTheEnd(String... command) {
    toSweeper.println(
        Stream.of(command).map(word -> URLEncoder.encode(word, UTF_8)).collect(joining(" ")));
  }

  String tailOf(String log) throws IOException {
    String text = new String(Files.readAllBytes(resolve(log)), UTF_8).strip();
    return text.substring(Math.max(0, text.length() - LOG_TAIL_CHARS));
  }

  private void sweep() {
    toSweeper.close();
    sweeper.onExit().join();
  }

  @Override
  public void close() {
    sweep();
  }
}
