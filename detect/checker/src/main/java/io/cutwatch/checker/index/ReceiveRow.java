package io.cutwatch.checker.index;

import io.cutwatch.history.HistoryDecoder;

/**
 * Reads a row of receives where it lies. The row is their receiver's or their sender's, and each
 * entry names the other. Entries are as narrow as their row allows, mostly 25 to 35 bits.
 *
 * <pre>
 * header:  a time that no own time in the row is after; the bits of an entry, of an age and of
 *          the other's number
 * entry:   lag, age, the other's number
 * lag:     the receiver's time less the sender's
 * age:     the header's time less the own time, which is that of the row's process
 * </pre>
 */
final class ReceiveRow {
  private static final int OTHER_BITS_WIDTH = 5;
  private static final int AGE_BITS_WIDTH = 6;
  private static final int WIDTH_SHIFT = OTHER_BITS_WIDTH + AGE_BITS_WIDTH;
  private static final int TIME_SHIFT = Long.SIZE - HistoryDecoder.TIME_BITS;
  private static final int WORD_SHIFT = 6;

  private final long[] words;
  private final int firstBit;
  private final int count;
  private final long header;

  /** For a place that the ring has. */
  ReceiveRow(PageRing ring, long place) {
    words = ring.frame(place);
    firstBit = firstBit(PageRing.offset(place));
    count = PageRing.count(place);
    header = words[PageRing.offset(place)];
  }

  /** As {@link PageRing#touch}. */
  static long touch(PageRing ring, long place) {
    return ring.touch(place, 1 + (PageRing.count(place) + 1) / 2);
  }

  /** How many bits the value needs. */
  static int bits(long value) {
    return Long.SIZE - Long.numberOfLeadingZeros(value);
  }

  /** Adds a row to a draft, and returns its offset. Its entries are to be {@link #put}. */
  static int begin(Draft draft, long time, int count, int otherBits, int ageBits, int width) {
    int at = draft.extend(1 + (count * width + Long.SIZE - 1) / Long.SIZE);
    int shape = (width - 1) << WIDTH_SHIFT | ageBits << OTHER_BITS_WIDTH | otherBits;
    draft.words[at] = time << TIME_SHIFT | shape;
    return at;
  }

  /** Of the first entry of the row at this offset. */
  static int firstBit(int offset) {
    return (offset + 1) << WORD_SHIFT;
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
    out[bit >>> WORD_SHIFT] = filled;
    long spilled = entry >>> 1 >>> ~bit;
    return spilled | (filled & ((((bit & (Long.SIZE - 1)) + width) >>> WORD_SHIFT) - 1));
  }

  /** Call after the last entry, with the bit after it. */
  static void end(long[] out, int bit, long open) {
    out[bit >>> WORD_SHIFT] = open;
  }

  private long latestTime() {
    return header >>> TIME_SHIFT;
  }

  int count() {
    return count;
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
    return ((int) header >>> WIDTH_SHIFT & (Long.SIZE - 1)) + 1;
  }

  private int otherBits() {
    return (int) header & ((1 << OTHER_BITS_WIDTH) - 1);
  }

  private int ageBits() {
    return (int) header >>> OTHER_BITS_WIDTH & ((1 << AGE_BITS_WIDTH) - 1);
  }

  /** A shift takes the lowest six bits of its distance. */
  long entry(int index) {
    int bit = firstBit + index * width();
    int at = bit >>> WORD_SHIFT;
    return (words[at] >>> bit | words[at + 1] << 1 << ~bit) & (-1L >>> -width());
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
