package io.cutwatch.store;

import io.cutwatch.store.HistoryFile.Extent;
import java.io.IOException;
import java.util.Arrays;

/**
 * The bytes of one history: its file, and then a tail in memory that the log protects. The store's
 * thread changes it, and any thread may read.
 */
final class Contents {
  /**
   * The contents at one moment. It stays good until the next {@link #setFiled}.
   *
   * @param tail holds the bytes from the end of {@code filed} to {@code length}
   */
  @SuppressWarnings("ArrayRecordComponent") // Shared on purpose, and never compared.
  record Snapshot(Extent filed, byte[] tail, long length) {}

  private static final byte[] NO_BYTES = {};
  private static final int CACHE_LINE_BYTES = 64;

  final HistoryFile file;
  private Extent filed = Extent.EMPTY;
  private byte[] tail = NO_BYTES;
  private long length;
  private int used;

  Contents(HistoryFile file) {
    this.file = file;
  }

  /** For the store's thread. */
  long length() {
    return length;
  }

  /** For the store's thread. */
  Extent filed() {
    return filed;
  }

  synchronized Snapshot snapshot() {
    return new Snapshot(filed, tail, length);
  }

  /** Takes what is new in bytes that start at or before the end, and returns how many that was. */
  synchronized int append(long offset, byte[] bytes) {
    if (offset > length || offset + bytes.length <= length) {
      return 0;
    }
    int count = (int) (offset + bytes.length - length);
    if (used + count > tail.length) {
      tail = Arrays.copyOf(tail, used + count + used);
    }
    System.arraycopy(bytes, bytes.length - count, tail, used, count);
    used += count;
    length += count;
    return count;
  }

  /** As {@link Copy#touch}, for the place of the next append. */
  int touchTail() {
    return used + CACHE_LINE_BYTES < tail.length ? tail[used] + tail[used + CACHE_LINE_BYTES] : 0;
  }

  /** The file now holds this much, so the tail need not. */
  synchronized void setFiled(Extent extent) {
    int kept = (int) Math.max(0, length - extent.length());
    // A history that keeps its pace keeps its tail: new ones would soon fill the old generation.
    byte[] next = kept == 0 ? NO_BYTES : used < tail.length / 4 ? new byte[used] : tail;
    System.arraycopy(tail, used - kept, next, 0, kept);
    tail = next;
    used = kept;
    length = extent.length() + kept;
    filed = extent;
  }

  /** Cuts it back to the start of a block of its file. */
  synchronized void truncate(long blockStart) {
    filed = new Extent(blockStart, 0);
    discard();
  }

  /** Frees the tail of a deleted history, which links may still refer to. */
  synchronized void discard() {
    tail = NO_BYTES;
    used = 0;
    length = filed.length();
  }

  void read(long offset, byte[] into, int count) throws IOException {
    Extent extent;
    int fromFile;
    synchronized (this) {
      if (offset + count > length) {
        throw new IOException("the history has been deleted");
      }
      extent = filed;
      fromFile = (int) Math.max(0, Math.min(count, extent.length() - offset));
      if (fromFile < count) {
        int inTail = (int) (offset + fromFile - extent.length());
        System.arraycopy(tail, inTail, into, fromFile, count - fromFile);
      }
    }
    if (fromFile > 0) {
      file.read(extent, offset, into, fromFile);
    }
  }
}
