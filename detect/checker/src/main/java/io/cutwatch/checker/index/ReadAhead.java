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

  /** Whether it has no bytes that have not been tried. */
  boolean isSpent(Timeline timeline) {
    return timeline.readProgress().triedBytes() >= start + length;
  }

  int firstUnread(Timeline timeline) {
    return (int) (timeline.readProgress().readBytes() - start);
  }

  /** Tells the source what {@link #fetch} will read. */
  void prefetch(HistorySource source, Timeline timeline) {
    source.prefetch(timeline.history(), timeline.readProgress().readBytes(), nextLength(timeline));
  }

  /** Replaces the bytes by the first that are unread. */
  void fetch(HistorySource source, Timeline timeline) {
    start = timeline.readProgress().readBytes();
    length = nextLength(timeline);
    source.read(timeline.history(), start, bytes, length);
  }

  private int nextLength(Timeline timeline) {
    return (int) Math.min(bytes.length, timeline.readProgress().unreadBytes());
  }

  int length() {
    return length;
  }
}
