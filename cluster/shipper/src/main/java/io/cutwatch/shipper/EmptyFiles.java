package io.cutwatch.shipper;

import io.cutwatch.os.Directories;
import io.cutwatch.os.OwnerOnly;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.attribute.BasicFileAttributes;
import java.util.List;
import java.util.Objects;

/** A shipper keeps its notes as the names of empty files, which cannot be half written. */
final class EmptyFiles {
  private EmptyFiles() {}

  /** Unlike {@link Files#exists}, it does not take an error for absence. */
  static boolean exists(Path file) throws IOException {
    try {
      Files.readAttributes(file, BasicFileAttributes.class);
      return true;
    } catch (NoSuchFileException absent) {
      return false;
    }
  }

  /** It is on disk when this returns. */
  static void create(Path file) throws IOException {
    if (!Files.exists(file)) {
      Files.createFile(file, OwnerOnly.FILE);
      Directories.sync(file.resolveSibling("."));
    }
  }

  static void createWithDirectory(Path file) throws IOException {
    Path directory = Objects.requireNonNull(file.getParent());
    if (!Files.exists(directory)) {
      Files.createDirectory(directory, OwnerOnly.DIRECTORY);
      Directories.sync(directory.resolveSibling("."));
    }
    create(file);
  }

  /** Sorted by name. A missing directory has none. */
  static List<Path> startingWith(String prefix, Path directory) throws IOException {
    if (Files.notExists(directory)) {
      return List.of();
    }
    return Directories.list(directory).stream()
        .filter(file -> nameOf(file).startsWith(prefix))
        .toList();
  }

  static String nameOf(Path file) {
    return String.valueOf(file.getFileName());
  }
}
