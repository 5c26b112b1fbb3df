package io.cutwatch.os;

import java.io.IOException;
import java.nio.channels.AsynchronousFileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.util.Comparator;
import java.util.List;
import java.util.stream.Stream;

/** What {@link Files} lacks. */
public final class Directories {
  private Directories() {}

  public static List<Path> list(Path directory) throws IOException {
    try (Stream<Path> files = Files.list(directory)) {
      return files.sorted().toList();
    }
  }

  public static boolean isMissingOrEmpty(Path directory) throws IOException {
    return !Files.exists(directory) || list(directory).isEmpty();
  }

  /** Deletes a directory, if it exists, with all that is in it. It follows no links. */
  public static void deleteTree(Path directory) throws IOException {
    if (Files.exists(directory)) {
      try (Stream<Path> files = Files.walk(directory)) {
        for (Path file : files.sorted(Comparator.reverseOrder()).toList()) {
          Files.deleteIfExists(file);
        }
      }
    }
  }

  /** Replaces a file durably. Whatever fails, it holds the old content or the new. */
  public static void replace(Path file, byte[] content) throws IOException {
    Path draft = file.resolveSibling(file.getFileName() + ".new");
    try {
      Files.write(draft, content);
      sync(draft);
      Files.move(draft, file, StandardCopyOption.ATOMIC_MOVE);
    } finally {
      Files.deleteIfExists(draft); // It may have taken the disk's last space.
    }
    sync(file.toAbsolutePath().resolve("..").normalize());
  }

  /** Makes a file's content, or a directory's list of names, survive a loss of power. */
  public static void sync(Path path) throws IOException {
    // An interrupt would close a FileChannel, and the caller would take that for a failed disk.
    try (var channel = AsynchronousFileChannel.open(path, StandardOpenOption.READ)) {
      channel.force(true);
    }
  }
}
