package io.cutwatch.checker.index;

import io.cutwatch.checker.HistorySource;
import java.util.Arrays;

/** The next bytes of one history, as far as they are in memory. They came in pages, or by reads. */
final class ReadAhead {
  private static final int OVERHEAD_BYTES = 48;
  private static final int LINE_BYTES = 64;
  private static final byte[] NO_BYTES = {};

  /** A read can be stopped only after so much. It is more than any record. */
  private static final int MOST_AT_ONCE = 64 << 10;

  private byte[] bytes = NO_BYTES;

  /** The {@link ByteCounts#place} of the first. */
  private long start;

  private int length;

  ReadAhead(long start) {
    this.start = start;
  }

  int length() {
    return length;
  }

  long end() {
    return start + length;
  }

  long heapBytes() {
    return bytes.length == 0 ? 0 : OVERHEAD_BYTES + bytes.length;
  }

  /** Adds the bytes that follow its own. It may drop those before the place {@code unread}. */
  void append(byte[] source, int from, int count, long unread) {
    if (length + count > bytes.length) {
      int passed = (int) (unread - start);
      length -= passed;
      start = unread;
      bytes = Arrays.copyOfRange(bytes, passed, passed + count + length + length / 2);
    }
    System.arraycopy(source, from, bytes, length, count);
    length += count;
  }

  /** Replaces its bytes. */
  void fetch(HistorySource source, long history, long place, int count) {
    bytes = count > bytes.length || count < bytes.length / 4 * 3 ? new byte[count] : bytes;
    start = place;
    length = count;
    source.read(history, place, bytes, count);
  }

  /** Whether it has no bytes that have not been tried. */
  boolean isSpent(ByteCounts counts) {
    return counts.triedBytes() >= end();
  }

  /** Has the reader, which is in this history, take some of them. Returns how many it took. */
  int giveTo(HistoryReader reader, long untilTime) {
    int from = (int) (reader.counts.readBytes() - start);
    return reader.read(bytes, from, Math.min(length, from + MOST_AT_ONCE), untilTime);
  }

  /** Loads the next bytes into the processor's cache. The result means nothing. */
  int touch(ByteCounts counts) {
    int last = bytes.length - 1;
    int first = (int) Math.min(last, counts.readBytes() - start);
    return bytes[first]
        + bytes[Math.min(last, first + LINE_BYTES)]
        + bytes[Math.min(last, first + 2 * LINE_BYTES)];
  }
}
