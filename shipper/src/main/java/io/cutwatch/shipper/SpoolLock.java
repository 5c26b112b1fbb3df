package io.cutwatch.shipper;

import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.WRITE;
import static java.nio.file.attribute.PosixFilePermissions.asFileAttribute;
import static java.nio.file.attribute.PosixFilePermissions.fromString;

import io.cutwatch.model.BadInputException;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.channels.FileChannel;
import java.nio.channels.OverlappingFileLockException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Set;

/** Keeps a second shipper away from a spool root, since a spool must have one reader. */
final class SpoolLock implements AutoCloseable {
  private final FileChannel channel;

  SpoolLock(Path root) {
    try {
      Files.createDirectories(root, asFileAttribute(fromString("rwx------")));
      channel =
          FileChannel.open(
              root.resolve("shipper.lock"),
              Set.of(CREATE, WRITE),
              asFileAttribute(fromString("rw-------")));
      if (!tryLock()) {
        channel.close();
        throw new BadInputException("the spool " + root + " already has a shipper");
      }
    } catch (IOException e) {
      throw new BadInputException("cannot use " + root + " as a spool: " + e);
    }
  }

  private boolean tryLock() throws IOException {
    try {
      return channel.tryLock() != null;
    } catch (OverlappingFileLockException e) {
      return false;
    }
  }

  @Override
  public void close() {
    try {
      channel.close();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
