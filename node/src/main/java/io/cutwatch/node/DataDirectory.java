package io.cutwatch.node;

import io.cutwatch.model.BadInputException;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.nio.file.attribute.PosixFilePermission;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;

/** A node's directory: private to its owner, and locked against a second node. */
final class DataDirectory implements AutoCloseable {
  /** A lock belongs to the process, and closing any channel to its file would give it up. */
  private static final Set<Path> OPEN = ConcurrentHashMap.newKeySet();

  private static final Set<PosixFilePermission> OWNER_ONLY =
      PosixFilePermissions.fromString("rwx------");

  private final Path root;
  private final FileChannel lock;

  private DataDirectory(Path root, FileChannel lock) {
    this.root = root;
    this.lock = lock;
  }

  static DataDirectory open(Path directory) {
    try {
      Path root =
          Files.createDirectories(directory, PosixFilePermissions.asFileAttribute(OWNER_ONLY))
              .toRealPath();
      if (!OPEN.add(root)) {
        throw inUse(directory);
      }
      try {
        return new DataDirectory(root, lock(root));
      } catch (IOException | RuntimeException e) {
        OPEN.remove(root);
        throw e;
      }
    } catch (IOException e) {
      throw new BadInputException(directory + ": cannot be a node's directory (" + e + ")");
    }
  }

  private static FileChannel lock(Path root) throws IOException {
    FileChannel file =
        FileChannel.open(root.resolve("lock"), StandardOpenOption.CREATE, StandardOpenOption.WRITE);
    if (file.tryLock() == null) {
      file.close();
      throw inUse(root);
    }
    return file;
  }

  private static BadInputException inUse(Path directory) {
    return new BadInputException(directory + ": another node is using this directory");
  }

  Path root() {
    return root;
  }

  boolean hasLedger() {
    return Files.isDirectory(root.resolve("ledger"));
  }

  Path ledger() {
    return privatePart("ledger");
  }

  Path store() {
    return privatePart("store");
  }

  Path checkers() {
    return privatePart("checkers");
  }

  /**
   * A root that was there already keeps its mode: the user may have named a directory that others
   * use.
   */
  private Path privatePart(String name) {
    try {
      Path part = Files.createDirectories(root.resolve(name));
      return Files.setPosixFilePermissions(part, OWNER_ONLY);
    } catch (IOException e) {
      throw new BadInputException(root + ": cannot be a node's directory (" + e + ")");
    }
  }

  @Override
  public void close() throws IOException {
    lock.close();
    OPEN.remove(root);
  }
}
