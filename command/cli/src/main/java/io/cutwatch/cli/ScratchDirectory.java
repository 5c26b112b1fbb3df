package io.cutwatch.cli;

import io.cutwatch.cli.console.Terminal;
import io.cutwatch.os.Directories;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;

/** A private directory for a run that lasts only as long as its command. */
final class ScratchDirectory implements AutoCloseable {
  private final Path path;

  ScratchDirectory() throws IOException {
    path = Files.createTempDirectory("cutwatch-").toAbsolutePath();
  }

  Path resolve(String name) {
    return path.resolve(name);
  }

  /** For a command that a signal cuts short. */
  void deleteOnExit() {
    Runtime.getRuntime().addShutdownHook(new Thread(this::close, "cutwatch-cleanup"));
  }

  @Override
  public void close() {
    try {
      Directories.deleteTree(path);
    } catch (IOException | UncheckedIOException e) {
      Terminal.tell("could not delete " + path + ": " + e);
    }
  }
}
