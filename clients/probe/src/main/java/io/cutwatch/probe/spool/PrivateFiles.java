package io.cutwatch.probe.spool;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.DirectoryStream;
import java.nio.file.FileAlreadyExistsException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;

/** File chores. Whatever is created here can be read by its owner alone. */
final class PrivateFiles {
  private PrivateFiles() {}

  static void createDirectories(Path directory) throws IOException {
    Files.createDirectories(
        directory,
        PosixFilePermissions.asFileAttribute(PosixFilePermissions.fromString("rwx------")));
  }

  /** Creates an empty file, and returns false if there is one already. */
  static boolean create(Path file) throws IOException {
    try {
      Files.createFile(
          file, PosixFilePermissions.asFileAttribute(PosixFilePermissions.fromString("rw-------")));
      return true;
    } catch (FileAlreadyExistsException expected) {
      return false;
    }
  }

  static FileChannel openOrCreate(Path file) throws IOException {
    return FileChannel.open(
        file,
        Set.of(StandardOpenOption.CREATE, StandardOpenOption.READ, StandardOpenOption.WRITE),
        PosixFilePermissions.asFileAttribute(PosixFilePermissions.fromString("rw-------")));
  }

  /** Makes a file appear whole or not at all. It is on disk when this returns. */
  static void writeDurably(Path file, byte[] content) throws IOException {
    writeDurably(file, content, draft -> {});
  }

  /** The same, with something to do to the file while it is still empty. */
  static void writeDurably(Path file, byte[] content, Consumer<Path> prepare) throws IOException {
    Path directory = file.resolveSibling(".");
    Path draft = file.resolveSibling(Long.toHexString(Host.randomLong()) + ".draft");
    if (!create(draft)) {
      throw new FileAlreadyExistsException(draft.toString());
    }
    try {
      prepare.accept(draft);
      try (FileChannel channel = FileChannel.open(draft, StandardOpenOption.WRITE)) {
        ByteBuffer rest = ByteBuffer.wrap(content);
        while (rest.hasRemaining()) {
          // In pieces, since the JDK keeps a native buffer of the largest size for the thread.
          rest.limit(Math.min(content.length, rest.position() + SpoolFile.BLOCK_BYTES));
          channel.write(rest);
          rest.limit(content.length);
        }
        channel.force(true);
      }
      Files.move(draft, file, StandardCopyOption.ATOMIC_MOVE);
      sync(directory);
    } finally {
      Files.deleteIfExists(draft);
    }
  }

  static void sync(Path directory) throws IOException {
    try (FileChannel channel = FileChannel.open(directory, StandardOpenOption.READ)) {
      channel.force(true);
    }
  }

  /** The entries whose names start and end so, sorted. A missing directory has none. */
  static List<Path> list(Path directory, String prefix, String suffix) throws IOException {
    List<Path> found = new ArrayList<>();
    try (DirectoryStream<Path> entries = Files.newDirectoryStream(directory)) {
      for (Path entry : entries) {
        // Most entries fail the first test, which makes no object but the text.
        if (entry.toString().endsWith(suffix)
            && entry.getFileName().toString().startsWith(prefix)) {
          found.add(entry);
        }
      }
    } catch (NoSuchFileException missing) {
      return List.of();
    }
    Collections.sort(found);
    return found;
  }
}
