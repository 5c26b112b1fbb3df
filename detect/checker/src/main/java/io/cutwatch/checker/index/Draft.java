package io.cutwatch.checker.index;

import java.util.Arrays;

/** The words of a {@link Page}, or of one of its sections, while it is being written. */
final class Draft {
  /** A packed entry is read and written as two words, so this many must follow the last. */
  static final int SLACK = 1;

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

  void addAll(Draft other) {
    int at = extend(other.size);
    System.arraycopy(other.words, 0, words, at, other.size);
  }
}
