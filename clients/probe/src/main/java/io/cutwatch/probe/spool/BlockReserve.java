package io.cutwatch.probe.spool;

import io.cutwatch.probe.internal.Warnings;
import java.io.File;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.Executor;
import org.jspecify.annotations.Nullable;

/**
 * On XFS a plain copy shares a file's blocks, and a store to a mapped page then needs a new one. So
 * a probe keeps room in a file with no name, which no copy can share. When the disk is nearly full
 * it spends that on blocks of its own.
 */
final class BlockReserve {
  private static final int BYTES = 1 << 20;

  private final File mainFile;
  private final Executor whileNoCallWrites;
  private @Nullable RandomAccessFile room;
  private boolean closed;

  BlockReserve(Path mainFile, Executor whileNoCallWrites) {
    this.whileNoCallWrites = whileNoCallWrites;
    this.mainFile = mainFile.toFile();
  }

  void tend() {
    if (isDue()) {
      whileNoCallWrites.execute(this::spend);
    }
  }

  /** Returns whether it is time to {@link #spend}. Otherwise it renews the room, if it can. */
  private synchronized boolean isDue() {
    if (CopyOnWrite.isNearlyFull(mainFile)) {
      return room != null;
    }
    if (room == null && !closed && CopyOnWrite.hasRoomToSpare(mainFile)) {
      renew();
    }
    return false;
  }

  /** Nothing may write to the slots meanwhile. Unlike a store, a write can fail harmlessly. */
  private synchronized void spend() {
    if (closed) {
      return;
    }
    try (RandomAccessFile file = new RandomAccessFile(mainFile, "rw")) {
      byte[] content = new byte[(int) file.length()];
      file.readFully(content);
      free();
      file.seek(0);
      file.write(content[0]); // The shipper writes to the rest of the header's block.
      file.seek(SpoolFile.SLOTS_AT);
      file.write(content, SpoolFile.SLOTS_AT, content.length - SpoolFile.SLOTS_AT);
    } catch (IOException takenByAnother) {
      free();
    }
  }

  synchronized void close() {
    closed = true;
    free();
  }

  private void renew() {
    Path draft = Path.of(mainFile + ".draft");
    try {
      PrivateFiles.create(draft);
      RandomAccessFile made = new RandomAccessFile(draft.toFile(), "rw");
      room = made;
      Files.delete(draft);
      made.write(new byte[BYTES]);
    } catch (IOException refused) {
      free();
    }
  }

  private void free() {
    try (RandomAccessFile held = room) {
      room = null;
      if (held != null) {
        held.setLength(0); // After a close alone, the system would free it some time later.
      }
    } catch (IOException e) {
      Warnings.warn("cannot free the room that was kept for " + mainFile + ": " + e);
    }
  }
}
