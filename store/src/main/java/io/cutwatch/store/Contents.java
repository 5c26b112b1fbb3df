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
   * The contents at one moment. Bytes of a tail are never changed, so it stays good.
   *
   * @param tail holds the bytes from the end of {@code filed} to {@code length}
   */
  @SuppressWarnings("ArrayRecordComponent") // Shared on purpose, and never compared.
  record Snapshot(Extent filed, byte[] tail, long length) {}

  private static final byte[] NO_BYTES = {};

  final HistoryFile file;
  private Extent filed = Extent.EMPTY;
  private byte[] tail = NO_BYTES;
  private long length;
  private int lastFiledBytes;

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
    int used = (int) (length - filed.length());
    if (used + count > tail.length) {
      // A tail lives long enough to be promoted, so each one outgrown brings a full collection
      // nearer.
      int expected = lastFiledBytes + lastFiledBytes / 4;
      tail = Arrays.copyOf(tail, Math.max(expected, used + count + used));
    }
    System.arraycopy(bytes, bytes.length - count, tail, used, count);
    length += count;
    return count;
  }

  /** The file now holds this much, so the tail need not. */
  synchronized void setFiled(Extent extent) {
    lastFiledBytes = (int) (Math.min(length, extent.length()) - filed.length());
    tail =
        extent.length() >= length
            ? NO_BYTES
            : Arrays.copyOfRange(
                tail, (int) (extent.length() - filed.length()), (int) (length - filed.length()));
    length = Math.max(length, extent.length());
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
    length = filed.length();
  }

  void read(long offset, byte[] into, int count) throws IOException {
    Snapshot now = snapshot();
    if (offset + count > now.length()) {
      throw new IOException("the history has been deleted");
    }
    long filedLength = now.filed().length();
    int fromFile = (int) Math.max(0, Math.min(count, filedLength - offset));
    if (fromFile > 0) {
      file.read(now.filed(), offset, into, fromFile);
    }
    if (fromFile < count) {
      int inTail = (int) (offset + fromFile - filedLength);
      System.arraycopy(now.tail(), inTail, into, fromFile, count - fromFile);
    }
  }
}
