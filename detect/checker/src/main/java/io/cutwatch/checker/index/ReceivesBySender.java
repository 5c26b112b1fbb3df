package io.cutwatch.checker.index;

import java.util.Arrays;

/**
 * One decode task's receives of one pass, by groups of neighbouring senders. A group's windows fit
 * the processor's cache, where those of all senders may not. Each group keeps the order of reading.
 */
final class ReceivesBySender {
  static final int GROUP_BITS = 6;

  private static final int FIRST_WORDS = 16;

  /** For each receive a {@link Heard} word of its receiver, then one of its sender. */
  private long[][] words = {};

  private int[] sizes = {};

  static int groups(int timelines) {
    return (timelines >>> GROUP_BITS) + 1;
  }

  void clear() {
    for (int group = 0; group < sizes.length; group++) {
      if (words[group].length > 64 * (FIRST_WORDS + sizes[group])) {
        words[group] = new long[words[group].length / 2];
      }
      sizes[group] = 0;
    }
  }

  void add(long hearer, long heard) {
    int group = Heard.timeline(heard) >>> GROUP_BITS;
    if (group >= sizes.length || sizes[group] == words[group].length) {
      makeRoom(group);
    }
    long[] own = words[group];
    int at = sizes[group];
    sizes[group] = at + 2;
    own[at] = hearer;
    own[at + 1] = heard;
  }

  private void makeRoom(int group) {
    int groups = sizes.length;
    if (group < groups) {
      words[group] = Arrays.copyOf(words[group], 2 * sizes[group]);
      return;
    }
    sizes = Arrays.copyOf(sizes, group + 1);
    words = Arrays.copyOf(words, group + 1);
    for (int added = groups; added <= group; added++) {
      words[added] = new long[FIRST_WORDS];
    }
  }

  /** The {@link Heard} word of one of the receives, which the seed chooses; or perhaps 0. */
  long sample(long seed) {
    long hash = Hashes.mix(seed) >>> 1;
    int group = (int) (hash % Math.max(1, sizes.length));
    return size(group) == 0 ? 0 : words[group][(int) ((hash >>> Integer.SIZE) % sizes[group]) | 1];
  }

  /** Only for a group whose {@link #size} is above 0. */
  long[] words(int group) {
    return words[group];
  }

  /** In words. */
  int size(int group) {
    return group < sizes.length ? sizes[group] : 0;
  }
}
