package io.cutwatch.checker.index;

import io.cutwatch.checker.HistorySource;

/** Some bytes of one history, fetched from the store before they are needed. */
final class ReadAhead {
  final byte[] bytes;
  private long start;
  private int length;

  ReadAhead(int capacity) {
    bytes = new byte[capacity];
  }

  /**
   * Makes sure of some bytes that have not been tried, and returns the index of the first unread.
   */
  int fill(HistorySource source, Timeline timeline) {
    ReadProgress readProgress = timeline.readProgress();
    if (readProgress.triedBytes() >= start + length) {
      fetch(source, timeline);
    }
    return (int) (readProgress.readBytes() - start);
  }

  /** Replaces the bytes by the first that are unread. */
  void fetch(HistorySource source, Timeline timeline) {
    start = timeline.readProgress().readBytes();
    length = (int) Math.min(bytes.length, timeline.readProgress().unreadBytes());
    source.read(timeline.history(), start, bytes, length);
  }

  int length() {
    return length;
  }
}
