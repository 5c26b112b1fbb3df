package io.cutwatch.os;

import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.WRITE;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import java.util.Set;

/** Gives a directory one user at a time, among all processes and within this one. */
public final class DirectoryLock implements AutoCloseable {
  /** A lock belongs to the process, and closing any channel to its file would give it up. */
  private static final Map<Path, DirectoryLock> HELD = new HashMap<>();

  private final Path file;
  private final FileChannel channel;

  private DirectoryLock(Path file, FileChannel channel) {
    this.file = file;
    this.channel = channel;
  }

  /**
   * Creates the directory, for its owner alone, if it is missing.
   *
   * @param name the file in it that carries the lock
   * @return empty if another has the lock
   */
  public static Optional<DirectoryLock> tryTake(Path directory, String name) throws IOException {
    Path file = Files.createDirectories(directory, OwnerOnly.DIRECTORY).toRealPath().resolve(name);
    synchronized (HELD) {
      if (HELD.containsKey(file)) {
        return Optional.empty();
      }
      FileChannel channel = FileChannel.open(file, Set.of(CREATE, WRITE), OwnerOnly.FILE);
      try {
        if (channel.tryLock() != null) {
          HELD.put(file, new DirectoryLock(file, channel));
        }
      } finally {
        if (!HELD.containsKey(file)) {
          channel.close();
        }
      }
      return Optional.ofNullable(HELD.get(file));
    }
  }

  @Override
  public void close() {
    synchronized (HELD) {
      HELD.remove(file, this);
      try {
        channel.close();
      } catch (IOException e) {
        throw new UncheckedIOException(e);
      }
    }
  }
}
