package io.cutwatch.checker.index;

import java.util.Arrays;

/**
 * One skimmer's receives of one pass, by groups of neighbouring senders. A group's windows fit the
 * processor's cache, where those of all senders may not. Each group keeps the order of reading.
 */
final class SortedReceives {
  static final int GROUP_BITS = 4;

  /** For each receive a {@link Heard} word of its receiver, then one of its sender. */
  private long[] words = {};

  private int[] bounds = {};

  static int groups(int timelines) {
    return (timelines >>> GROUP_BITS) + 1;
  }

  void sort(long[] pairs, int receives, int timelines) {
    int groups = groups(timelines);
    if (bounds.length < groups + 2) {
      bounds = new int[2 * groups + 2];
    }
    if (words.length < 2 * receives) {
      words = new long[pairs.length];
    }
    Arrays.fill(bounds, 0, groups + 2, 0);
    for (int i = 0; i < receives; i++) {
      bounds[group(pairs[2 * i + 1]) + 2] += 2;
    }
    for (int group = 2; group < groups + 2; group++) {
      bounds[group] += bounds[group - 1];
    }
    for (int i = 0; i < receives; i++) {
      int next = group(pairs[2 * i + 1]) + 1;
      int at = bounds[next];
      bounds[next] = at + 2;
      words[at] = pairs[2 * i];
      words[at + 1] = pairs[2 * i + 1];
    }
  }

  private static int group(long sender) {
    return Heard.timeline(sender) >>> GROUP_BITS;
  }

  long[] words() {
    return words;
  }

  int start(int group) {
    return bounds[group];
  }

  int end(int group) {
    return bounds[group + 1];
  }
}
