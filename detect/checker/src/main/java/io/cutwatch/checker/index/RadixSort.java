package io.cutwatch.checker.index;

import java.util.Arrays;

/** A stable sort of indexes by their keys. It has no comparison for a processor to mispredict. */
public final class RadixSort {
  private static final int MAX_DIGIT_BITS = 11;

  private int[] order = {};
  private int[] spare = {};
  private int[] starts = {};
  private int size;

  /** Starts with so many indexes, in their own order. */
  public void reset(int count) {
    if (count > order.length) {
      order = new int[count + count / 2];
      spare = new int[order.length];
    }
    size = count;
    for (int i = 0; i < count; i++) {
      order[i] = i;
    }
  }

  /** Indexes with equal keys stay in their present order. */
  public void sortBy(long[] keys) {
    long least = Long.MAX_VALUE;
    long most = Long.MIN_VALUE;
    for (int i = 0; i < size; i++) {
      least = Math.min(least, keys[i]);
      most = Math.max(most, keys[i]);
    }
    int bitsLeft = size < 2 ? 0 : Long.SIZE - Long.numberOfLeadingZeros(most - least);
    int widest = Math.min(MAX_DIGIT_BITS, Integer.SIZE + 1 - Integer.numberOfLeadingZeros(size));
    for (int shift = 0, passes = (bitsLeft + widest - 1) / widest; passes > 0; passes--) {
      int bits = (bitsLeft + passes - 1) / passes;
      sortByDigit(keys, least, shift, (1 << bits) - 1);
      shift += bits;
      bitsLeft -= bits;
    }
  }

  private void sortByDigit(long[] keys, long least, int shift, int mask) {
    if (starts.length < mask + 2) {
      starts = new int[mask + 2];
    }
    int[] next = starts;
    int[] from = order;
    int[] to = spare;
    Arrays.fill(next, 0, mask + 2, 0);
    for (int i = 0; i < size; i++) {
      next[((int) ((keys[i] - least) >>> shift) & mask) + 1]++;
    }
    for (int digit = 1; digit <= mask; digit++) {
      next[digit] += next[digit - 1];
    }
    for (int i = 0; i < size; i++) {
      to[next[(int) ((keys[from[i]] - least) >>> shift) & mask]++] = from[i];
    }
    order = to;
    spare = from;
  }

  /** The index that has this place in the order. */
  public int indexAt(int place) {
    return order[place];
  }
}
