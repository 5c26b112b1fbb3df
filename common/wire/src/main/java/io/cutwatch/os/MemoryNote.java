package io.cutwatch.os;

import static java.nio.file.LinkOption.NOFOLLOW_LINKS;
import static java.nio.file.StandardCopyOption.ATOMIC_MOVE;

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
      if (hasOwnerOf(home) && isWritable()) {
        return Optional.of(Files.readAllBytes(file));
      }
    } catch (IOException e) {
      LOG.log(Level.DEBUG, "The note cannot be read", e);
    }
    return Optional.empty();
  }

  /** There is a note that this process cannot replace, and that a later one might believe. */
  public boolean isStuck(Path home) {
    return hasOwnerOf(home) && !isWritable();
  }

  private boolean hasOwnerOf(Path home) {
    try {
      return Files.getOwner(file, NOFOLLOW_LINKS).equals(Files.getOwner(home));
    } catch (IOException e) {
      LOG.log(Level.DEBUG, "No note of an earlier process", e);
      return false;
    }
  }

  private boolean isWritable() {
    return Files.isWritable(file) && Files.isWritable(file.resolveSibling("."));
  }

  /**
   * Takes the place of any earlier note of this name, unless that {@linkplain #isStuck is stuck}. A
   * kill leaves one or the other.
   */
  public void begin(byte[] content) {
    close();
    Path draft = file.resolveSibling(file.getFileName() + ".new");
    try {
      Files.deleteIfExists(draft);
      open = new RandomAccessFile(Files.createFile(draft, OwnerOnly.FILE).toFile(), "rw");
      open.write(content);
      Files.move(draft, file, ATOMIC_MOVE);
    } catch (IOException e) {
      LOG.log(Level.DEBUG, "The note cannot be made", e);
      erase();
      delete(draft);
    }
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
    delete(file);
  }

  private static void delete(Path path) {
    try {
      Files.deleteIfExists(path);
    } catch (IOException e) {
      LOG.log(Level.WARNING, "Could not delete {0}: {1}", path, e.toString());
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
