package io.cutwatch.checker.index;

import io.cutwatch.checker.HistorySource;

/** Some bytes of one history, fetched from the store before they are needed. */
final class ReadAhead {
  private static final int LINE_BYTES = 64;

  final byte[] bytes;
  private long start;
  private int length;

  ReadAhead(int capacity) {
    bytes = new byte[capacity];
  }

  /** Whether it has no bytes that have not been tried. */
  boolean isSpent(ByteCounts counts) {
    return counts.triedBytes() >= start + length;
  }

  int firstUnread(ByteCounts counts) {
    return (int) (counts.readBytes() - start);
  }

  /** Loads the next bytes into the processor's cache. The result means nothing. */
  int touch(ByteCounts counts) {
    int last = bytes.length - 1;
    int first = (int) Math.min(last, counts.readBytes() - start);
    return bytes[first]
        + bytes[Math.min(last, first + LINE_BYTES)]
        + bytes[Math.min(last, first + 2 * LINE_BYTES)];
  }

  /** Tells the source what {@link #fetch} will read. */
  void prefetch(HistorySource source, long history, ByteCounts progress) {
    source.prefetch(history, progress.readBytes(), nextLength(progress));
  }

  /** Replaces the bytes by the first that are unread. */
  void fetch(HistorySource source, long history, ByteCounts progress) {
    start = progress.readBytes();
    length = nextLength(progress);
    source.read(history, start, bytes, length);
  }

  /** Tells the source what the next fetch will read, once these bytes are spent. */
  void prefetchFollowing(HistorySource source, long history, ByteCounts progress, boolean pastDue) {
    long left = (pastDue ? progress.unreadBytes() : progress.dueBytes()) - length;
    source.prefetch(history, start + length, (int) Math.min(bytes.length, Math.max(0, left)));
  }

  private int nextLength(ByteCounts progress) {
    long wanted = progress.dueBytes() > 0 ? progress.dueBytes() : progress.unreadBytes();
    return (int) Math.min(bytes.length, wanted);
  }

  int length() {
    return length;
  }
}
