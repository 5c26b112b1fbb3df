package io.cutwatch.checker.index;

import java.util.Arrays;

/**
 * One decode task's receives of one pass, in <em>bins</em>. A bin has a group of neighbouring
 * senders, whose windows fit the processor's cache, and one slice of the pass's time. Without the
 * slices a long pass would leave the {@link ForwardEdges} far out of order, and slow each search.
 */
final class ReceivesBySender {
  static final int SLICES = 8;

  private static final int GROUP_BITS = 6;
  private static final int SIGN = Long.SIZE - 1;
  private static final int FIRST_WORDS = 16;
  private static final long[] NO_WORDS = {};

  /** For each receive a {@link PackedPoint} word of its receiver, then one of its sender. */
  private long[][] words = {};

  private int[] sizes = {};

  // A receive's slice is the first, plus one for each 2^bits by which it was sent after the start.
  private int firstSlice;
  private long sliceStart;
  private int sliceBits;

  /** The bins of a group are consecutive, in the order of time. */
  static int bins(int timelines) {
    return ((timelines >>> GROUP_BITS) + 1) * SLICES;
  }

  void clear() {
    for (int bin = 0; bin < sizes.length; bin++) {
      if (words[bin].length > 64 * (FIRST_WORDS + sizes[bin])) {
        words[bin] = new long[words[bin].length / 2];
      }
      sizes[bin] = 0;
    }
  }

  /** The next receives are those of one of so many pages, which come in the order of time. */
  void expectPage(int page, int pages) {
    firstSlice = (int) ((long) page * SLICES / pages);
    sliceStart = Long.MAX_VALUE;
  }

  /** The next receives come in any order, and most were sent between these times. */
  void expectTimes(long from, long until) {
    firstSlice = 0;
    sliceStart = from;
    sliceBits = Long.SIZE - Long.numberOfLeadingZeros((until - from - 1) / SLICES);
  }

  void add(long hearer, long heard) {
    long later = PackedPoint.time(heard) - sliceStart;
    // By signs, since a branch would go both ways at random.
    long fromLast = ((later & ~(later >> SIGN)) >> sliceBits) + firstSlice - (SLICES - 1);
    int slice = SLICES - 1 + (int) (fromLast & (fromLast >> SIGN));
    int bin = (PackedPoint.timeline(heard) >>> GROUP_BITS) * SLICES + slice;
    if (bin >= sizes.length || sizes[bin] == words[bin].length) {
      makeRoom(bin);
    }
    long[] own = words[bin];
    int at = sizes[bin];
    sizes[bin] = at + 2;
    own[at] = hearer;
    own[at + 1] = heard;
  }

  private void makeRoom(int bin) {
    int bins = sizes.length;
    if (bin >= bins) {
      sizes = Arrays.copyOf(sizes, bin + 1);
      words = Arrays.copyOf(words, bin + 1);
      Arrays.fill(words, bins, bin + 1, NO_WORDS);
    }
    words[bin] = Arrays.copyOf(words[bin], Math.max(FIRST_WORDS, 2 * sizes[bin]));
  }

  /** The {@link PackedPoint} word of a late receive, which the seed chooses; or perhaps 0. */
  long sample(long seed) {
    long hash = Hashes.mix(seed) >>> 1;
    int first = (int) (hash % (sizes.length / SLICES + 1)) * SLICES;
    for (int bin = first + SLICES - 1; bin >= first; bin--) {
      if (size(bin) > 0) {
        return words[bin][(int) ((hash >>> Integer.SIZE) % sizes[bin]) | 1];
      }
    }
    return 0;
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
