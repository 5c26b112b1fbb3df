package io.cutwatch.node;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.nio.file.LinkOption.NOFOLLOW_LINKS;

import io.cutwatch.os.CheckedFile;
import io.cutwatch.os.OwnerOnly;
import java.io.IOException;
import java.lang.System.Logger.Level;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.UUID;

/**
 * Shows that a store is as its last stop left it. That stop puts a random id on the disk and in the
 * machine's memory, and the next start takes it out of the memory. So no older copy has a match.
 */
final class StopMark {
  private static final System.Logger LOG = System.getLogger(StopMark.class.getName());

  private final Path file;

  StopMark(Path store) {
    file = store.resolve("last-stop");
  }

  void leave() {
    String id = UUID.randomUUID().toString();
    try {
      CheckedFile.write(file, id.getBytes(UTF_8));
      Files.createFile(inMemory(id), OwnerOnly.FILE);
    } catch (IOException e) {
      LOG.log(Level.DEBUG, "The stop leaves no mark", e);
    }
  }

  /** Returns whether the mark was there. */
  boolean take() {
    try {
      Path twin = inMemory(new String(CheckedFile.read(file), UTF_8));
      // Every user may write to shared memory.
      return Files.getOwner(twin, NOFOLLOW_LINKS).equals(Files.getOwner(file))
          && Files.deleteIfExists(twin);
    } catch (IOException e) {
      LOG.log(Level.DEBUG, "No mark of the last stop", e);
      return false;
    }
  }

  private static Path inMemory(String id) {
    return Path.of("/dev/shm", "cutwatch-store-" + id);
  }
}
