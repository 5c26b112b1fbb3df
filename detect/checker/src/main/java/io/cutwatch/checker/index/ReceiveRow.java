package io.cutwatch.checker.index;

import io.cutwatch.history.HistoryDecoder;

/**
 * Reads a row of receives where it lies. The row is their receiver's or their sender's, and each
 * entry names the other. Entries are as narrow as their row allows, mostly 25 to 35 bits.
 *
 * <pre>
 * header:  the row's latest time, how many entries it has, the bits of an age and of the other's
 *          number (a word); the row's timeline, the bits of an entry (half a word)
 * entry:   lag, age, the other's number
 * lag:     the receiver's time less the sender's
 * age:     the row's latest time less the own time, which is that of the row's process
 * </pre>
 */
final class ReceiveRow {
  private static final int HEADER_BITS = Long.SIZE + Integer.SIZE;
  private static final int OTHER_BITS_WIDTH = 5;
  private static final int AGE_BITS_WIDTH = 6;
  private static final int COUNT_SHIFT = OTHER_BITS_WIDTH + AGE_BITS_WIDTH;
  private static final int TIME_SHIFT = Long.SIZE - HistoryDecoder.TIME_BITS;
  static final int MAX_COUNT = (1 << (TIME_SHIFT - COUNT_SHIFT)) - 1;
  private static final int WIDTH_BITS = 6;

  private final long[] words;
  private final int firstBit;
  private final long header;
  private final int tail;

  ReceiveRow(long[] words, int at) {
    this.words = words;
    firstBit = Long.SIZE * at + HEADER_BITS;
    header = words[at];
    tail = (int) words[at + 1];
  }

  /** As {@link PageRing#touch}. */
  static long touch(PageRing ring, long place) {
    return ring.touch(place, 2 + PageRing.count(place) / 2);
  }

  /** How many bits the value needs. */
  static int bits(long value) {
    return Long.SIZE - Long.numberOfLeadingZeros(value);
  }

  private static int wordsFor(int bits) {
    return (bits + Long.SIZE - 1) / Long.SIZE;
  }

  /** Adds a row to a draft, and returns the bit at which its first entry is to be {@link #put}. */
  static int begin(
      Draft draft, int timeline, long time, int count, int otherBits, int ageBits, int width) {
    int at = draft.extend(wordsFor(HEADER_BITS + count * width));
    int shape = count << COUNT_SHIFT | ageBits << OTHER_BITS_WIDTH | otherBits;
    draft.words[at] = time << TIME_SHIFT | shape;
    draft.words[at + 1] = (long) timeline << WIDTH_BITS | (width - 1);
    return Long.SIZE * at + HEADER_BITS;
  }

  static long entry(int other, long age, long lag, int otherBits, int ageBits) {
    return (lag << ageBits | age) << otherBits | other;
  }

  /**
   * Puts the next entry at this bit of the word that is <em>open</em>, and returns the word that is
   * open then. Reading that from the array would make each entry wait for the last.
   */
  static long put(long[] out, int bit, long open, long entry, int width) {
    long filled = open | entry << bit;
    long spilled = entry >>> 1 >>> ~bit;
    out[bit >>> WIDTH_BITS] = filled;
    out[(bit >>> WIDTH_BITS) + 1] = spilled;
    return spilled | (filled & ((((bit & (Long.SIZE - 1)) + width) >>> WIDTH_BITS) - 1));
  }

  int timeline() {
    return tail >>> WIDTH_BITS;
  }

  long latestTime() {
    return header >>> TIME_SHIFT;
  }

  int count() {
    return (int) header >>> COUNT_SHIFT & MAX_COUNT;
  }

  /** For a receiver's row, which is in order: how many entries it has up to this time. */
  int countBy(long time) {
    if (latestTime() <= time) {
      return count();
    }
    // By signs, since each branch would go both ways at random.
    int last = -1;
    for (int left = count() + 1; left > 1; left -= left / 2) {
      last += left / 2 & (int) ((time(entry(last + left / 2)) - time - 1) >> (Long.SIZE - 1));
    }
    return last + 1;
  }

  private int width() {
    return (tail & (Long.SIZE - 1)) + 1;
  }

  private int otherBits() {
    return (int) header & ((1 << OTHER_BITS_WIDTH) - 1);
  }

  /** All the others' numbers are below this power of two. */
  int othersBelow() {
    return 1 << otherBits();
  }

  private int ageBits() {
    return (int) header >>> OTHER_BITS_WIDTH & ((1 << AGE_BITS_WIDTH) - 1);
  }

  /** Where the next row starts. */
  int end() {
    return wordsFor(firstBit + count() * width());
  }

  /** A shift takes the lowest six bits of its distance. */
  long entry(int index) {
    int bit = firstBit + index * width();
    int at = bit >>> WIDTH_BITS;
    return (words[at] >>> bit | words[at + 1] << 1 << ~bit) & (-1L >>> ~tail);
  }

  int other(long entry) {
    return (int) entry & ~(-1 << otherBits());
  }

  long time(long entry) {
    return latestTime() - (entry >>> otherBits() & ~(-1L << ageBits()));
  }

  long lag(long entry) {
    return entry >>> (otherBits() + ageBits());
  }
}
