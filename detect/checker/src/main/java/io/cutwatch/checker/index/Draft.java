package io.cutwatch.checker.index;

import java.util.Arrays;

/** The words of a page, or of some news, while they are being written. */
final class Draft {
  /** A packed entry is read and written as two words, so this many must follow the last. */
  static final int SLACK = 1;

  private static final int KEPT_WORDS = 1 << 16;

  long[] words = {};
  int size;

  /** Adds so many words, and returns where they start. It may replace the array. */
  int extend(int length) {
    int at = size;
    size += length;
    if (size + SLACK > words.length) {
      words = Arrays.copyOf(words, 2 * size + SLACK);
    }
    return at;
  }

  void add(long word) {
    int at = extend(1);
    words[at] = word;
  }

  /** One that was far longer than its contents, as after a backlog, lets its words go. */
  void clear() {
    words = words.length > KEPT_WORDS && size < words.length / 16 ? new long[0] : words;
    size = 0;
  }

  void addAll(long... more) {
    add(more, 0, more.length);
  }

  void add(long[] more, int from, int length) {
    int at = extend(length);
    System.arraycopy(more, from, words, at, length);
  }
}
