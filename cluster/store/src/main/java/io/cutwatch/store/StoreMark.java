package io.cutwatch.store;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.cutwatch.os.CheckedFile;
import io.cutwatch.os.MemoryNote;
import java.io.IOException;
import java.nio.BufferUnderflowException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.util.List;
import java.util.UUID;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Whether a store still has every byte that its node has helped to confirm. While it has, a {@link
 * MemoryNote} follows its {@link Inventory}, so that the next start can tell the same. The note
 * belongs to the member and not to a directory, so a start on other files erases it. Thread-safe.
 */
public final class StoreMark implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(StoreMark.class);

  private final Path store;
  private final String member;
  private final Inventory inventory;

  /** Drawn at each start in doubt. It tells files that have been on another machine meanwhile. */
  private long lineage;

  private @Nullable MemoryNote note;
  private boolean vouches;
  private boolean closed;

  /**
   * Call it before the store opens its directory.
   *
   * @param cluster the one that the directory says it belongs to
   */
  public StoreMark(Path store, String member, @Nullable Long cluster) {
    this.store = store;
    this.member = member;
    inventory = new Inventory(store);
    lineage = readLineage();
    if (cluster != null) {
      vouches = noteOf(cluster, member).read(store).filter(this::isReached).isPresent();
    }
    if (!vouches) {
      drawLineage();
    }
    if (cluster != null) {
      belongTo(cluster);
    }
  }

  public static MemoryNote noteOf(long cluster, String member) {
    return new MemoryNote(
        "store-"
            + Long.toHexString(cluster)
            + "-"
            + UUID.nameUUIDFromBytes(member.getBytes(UTF_8)));
  }

  private boolean isReached(byte[] noted) {
    try {
      ByteBuffer bytes = ByteBuffer.wrap(noted);
      return bytes.getLong() == lineage && inventory.covers(bytes);
    } catch (BufferUnderflowException cutShort) {
      return false;
    }
  }

  private long readLineage() {
    try {
      return ByteBuffer.wrap(CheckedFile.read(lineageFile())).getLong();
    } catch (IOException | BufferUnderflowException e) {
      LOG.debug("The store has no lineage", e);
      return 0;
    }
  }

  private void drawLineage() {
    long drawn = new SecureRandom().nextLong();
    try {
      CheckedFile.write(lineageFile(), ByteBuffer.allocate(Long.BYTES).putLong(drawn).array());
      lineage = drawn;
    } catch (IOException e) {
      LOG.debug("The store keeps its lineage, as on a full disk", e);
    }
  }

  private Path lineageFile() {
    return store.resolve("lineage");
  }

  /** Call it before the store confirms anything. */
  public synchronized void belongTo(long cluster) {
    if (note == null) {
      note = noteOf(cluster, member);
      renew();
    }
  }

  public synchronized boolean vouches() {
    return vouches;
  }

  /** The store has all that it should, as it is now. */
  public synchronized void vouch() {
    if (!vouches) {
      vouches = true;
      renew();
    }
  }

  /** The store knows that it may have lost bytes. */
  public synchronized void withdraw() {
    vouches = false;
    renew();
    inventory.writeOffVanished();
  }

  /** The files may have been set back between the first look and the store's reading of them. */
  synchronized void recovered() {
    if (vouches && !new Inventory(store).covers(ByteBuffer.wrap(inventory.summary()))) {
      withdraw();
    }
  }

  /** The store takes a number only if it saw no such log, so one that the mark knows was lost. */
  synchronized void aboutToStartLog(long number) {
    if (inventory.hasLog(number)) {
      withdraw();
    }
  }

  synchronized void change(Consumer<Inventory> change) {
    change.accept(inventory);
    if (note != null) {
      note.update(content());
    }
  }

  synchronized List<String> segmentsIn(String directory) {
    return inventory.segmentsIn(directory);
  }

  Path store() {
    return store;
  }

  private void renew() {
    if (note == null || closed) {
      return;
    }
    if (vouches) {
      note.begin(content());
    } else {
      note.erase();
    }
  }

  private byte[] content() {
    byte[] files = inventory.summary();
    return ByteBuffer.allocate(Long.BYTES + files.length).putLong(lineage).put(files).array();
  }

  /** Call it after the store has closed. */
  @Override
  public synchronized void close() {
    renew(); // Something may have cleaned the shared memory meanwhile.
    closed = true;
    if (note != null) {
      note.close();
    }
  }
}
