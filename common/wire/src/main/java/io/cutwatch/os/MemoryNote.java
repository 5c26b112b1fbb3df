package io.cutwatch.os;

import static java.nio.file.LinkOption.NOFOLLOW_LINKS;

import java.io.IOException;
import java.io.RandomAccessFile;
import java.lang.System.Logger.Level;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * A few bytes in the machine's memory, which setting a disk back leaves alone. They outlive the
 * process where there is a {@code /dev/shm}, and end with the machine's boot or the container. A
 * note that cannot be kept up is erased, since it would vouch for an old disk.
 */
public final class MemoryNote implements AutoCloseable {
  private static final System.Logger LOG = System.getLogger(MemoryNote.class.getName());

  private final Path file;

  /** Not a channel, which an interrupt of any writer would close. */
  private @Nullable RandomAccessFile open;

  public MemoryNote(String name) {
    file = Path.of("/dev/shm", "cutwatch-" + name);
  }

  public Path file() {
    return file;
  }

  /**
   * Only the owner of {@code home} is believed, since every user may write to shared memory. Nor is
   * a note that cannot be replaced, since the last process may have outgrown it.
   */
  public Optional<byte[]> read(Path home) {
    try {
      if (Files.getOwner(file, NOFOLLOW_LINKS).equals(Files.getOwner(home))
          && Files.isWritable(file)
          && Files.isWritable(file.resolveSibling("."))) {
        return Optional.of(Files.readAllBytes(file));
      }
    } catch (IOException e) {
      LOG.log(Level.DEBUG, "No note of an earlier process", e);
    }
    return Optional.empty();
  }

  /** Takes the place of any earlier note of this name. */
  public void begin(byte[] content) {
    erase();
    try {
      open = new RandomAccessFile(Files.createFile(file, OwnerOnly.FILE).toFile(), "rw");
    } catch (IOException e) {
      LOG.log(Level.DEBUG, "The note cannot be made", e);
    }
    update(content);
  }

  /** Overwrites the start of a note that has been begun. A kill does not tear up to 4 KiB. */
  public void update(byte[] content) {
    if (open == null) {
      return;
    }
    try {
      open.seek(0);
      open.write(content);
    } catch (IOException e) {
      LOG.log(Level.DEBUG, "The note cannot be kept up", e);
      erase();
    }
  }

  public void erase() {
    close();
    try {
      Files.deleteIfExists(file);
    } catch (IOException e) {
      LOG.log(Level.WARNING, "Could not delete {0}: {1}", file, e.toString());
    }
  }

  /** Leaves the note for the next process. */
  @Override
  public void close() {
    try {
      if (open != null) {
        open.close();
      }
    } catch (IOException e) {
      LOG.log(Level.DEBUG, "Could not close the note", e);
    }
    open = null;
  }
}
