package io.cutwatch.node;

import io.cutwatch.model.BadInputException;
import io.cutwatch.os.DirectoryLock;
import io.cutwatch.os.OwnerOnly;
import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.stream.Stream;

/** A node's directory: private to its owner, and locked against a second node. */
public final class DataDirectory implements DiskUse, AutoCloseable {
  private final Path root;
  private final DirectoryLock lock;

  private DataDirectory(Path root, DirectoryLock lock) {
    this.root = root;
    this.lock = lock;
  }

  public static DataDirectory open(Path directory) {
    try {
      DirectoryLock lock =
          DirectoryLock.tryTake(directory, "lock")
              .orElseThrow(
                  () ->
                      new BadInputException(directory + ": another node is using this directory"));
      return new DataDirectory(directory.toRealPath(), lock);
    } catch (IOException e) {
      throw new BadInputException(directory + ": cannot be a node's directory (" + e + ")");
    }
  }

  public boolean hasLedger() {
    return Files.isDirectory(root.resolve("ledger"));
  }

  public Path ledger() {
    return privatePart("ledger");
  }

  public Path store() {
    return privatePart("store");
  }

  public Path checkers() {
    return privatePart("checkers");
  }

  public Path baseAges() {
    return privatePart("retention").resolve("ages");
  }

  @Override
  public long freeBytes() {
    return root.toFile().getUsableSpace();
  }

  @Override
  public long checkerBytes() {
    return bytesUnder(root.resolve("checkers").toFile());
  }

  /** A file that goes meanwhile counts as empty. */
  private static long bytesUnder(File file) {
    File[] children = file.listFiles();
    return children == null
        ? file.length()
        : Stream.of(children).mapToLong(DataDirectory::bytesUnder).sum();
  }

  /**
   * A root that was there already keeps its mode: the user may have named a directory that others
   * use.
   */
  private Path privatePart(String name) {
    try {
      Path part = Files.createDirectories(root.resolve(name));
      return Files.setPosixFilePermissions(part, OwnerOnly.DIRECTORY.value());
    } catch (IOException e) {
      throw new BadInputException(root + ": cannot be a node's directory (" + e + ")");
    }
  }

  @Override
  public void close() {
    lock.close();
  }
}
