package io.cutwatch.checker.index;

import java.util.Arrays;

/**
 * One {@link SlabWriter}'s receives of one pass, in <em>bins</em>. A bin has a group of
 * neighbouring senders, so that it can be sorted within the processor's cache, and by any thread.
 */
final class ReceivesBySender {
  static final int SENDERS_PER_BIN = Long.SIZE;

  private static final int FIRST_WORDS = 16;
  private static final int PASSES_PER_REVIEW = 32;
  private static final long[] NO_WORDS = {};

  /** For each receive a {@link PackedPoint} word of its receiver, then one of its sender. */
  private long[][] words = {};

  private int[] sizes = {};
  private boolean[] usedSinceReview = {};
  private int passes;

  /** Now and then it frees the bins of senders that have fallen silent. */
  void beginPass() {
    if (++passes % PASSES_PER_REVIEW == 0) {
      Arrays.setAll(words, bin -> usedSinceReview[bin] ? words[bin] : NO_WORDS);
      Arrays.fill(usedSinceReview, false);
    }
  }

  /** Takes so many pairs of words. */
  void add(long[] pairs, int count) {
    for (int i = 0; i < count; i++) {
      long heard = pairs[2 * i + 1];
      int bin = PackedPoint.timeline(heard) / SENDERS_PER_BIN;
      if (bin >= sizes.length || sizes[bin] == words[bin].length) {
        makeRoom(bin);
      }
      long[] own = words[bin];
      int at = sizes[bin];
      sizes[bin] = at + 2;
      own[at] = pairs[2 * i];
      own[at + 1] = heard;
    }
  }

  private void makeRoom(int bin) {
    int bins = sizes.length;
    if (bin >= bins) {
      sizes = Arrays.copyOf(sizes, bin + 1);
      usedSinceReview = Arrays.copyOf(usedSinceReview, bin + 1);
      words = Arrays.copyOf(words, bin + 1);
      Arrays.fill(words, bins, bin + 1, NO_WORDS);
    }
    words[bin] = Arrays.copyOf(words[bin], Math.max(FIRST_WORDS, 2 * sizes[bin]));
  }

  /** Threads may call this at once, for different bins. */
  void clear(int bin) {
    if (words[bin].length > 64 * (FIRST_WORDS + sizes[bin])) {
      words[bin] = new long[words[bin].length / 2];
    }
    sizes[bin] = 0;
    usedSinceReview[bin] = true;
  }

  /** The sender's {@link PackedPoint} word of a receive, which the seed chooses; or perhaps 0. */
  long sample(long seed) {
    long hash = Hashes.mix(seed) >>> 1;
    int bin = (int) (hash % (sizes.length + 1));
    // Where processes come and go, nearly all bins are empty.
    while (bin < sizes.length && words[bin] == NO_WORDS) {
      bin++;
    }
    return size(bin) == 0 ? 0 : words[bin][(int) ((hash >>> Integer.SIZE) % sizes[bin]) | 1];
  }

  /** Only for a bin whose {@link #size} is above 0. */
  long[] words(int bin) {
    return words[bin];
  }

  /** In words. */
  int size(int bin) {
    return bin < sizes.length ? sizes[bin] : 0;
  }
}
