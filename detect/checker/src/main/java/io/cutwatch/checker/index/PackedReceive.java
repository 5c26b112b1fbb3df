package io.cutwatch.checker.index;

import io.cutwatch.history.HistoryDecoder;

/**
 * A receive in one word of a row. The row is its receiver's or its sender's, and the word names the
 * other. Each row says how many bits its ages have, so times of any size fit in some row.
 *
 * <pre>
 * word:   the other's timeline; lag; the low bits of the own time, as many as an age has
 * lag:    the receiver's time less the sender's
 * age:    the time in the row's entry less the own time, which is that of the row's process
 * shape:  the bits of an age; how many words the row has
 * </pre>
 */
final class PackedReceive {
  static final int MAX_ROW = 48;

  /** Those of nearly all rows. */
  static final int AGE_BITS = 22;

  private static final int LENGTH_BITS = 6;
  static final int LENGTH_MASK = (1 << LENGTH_BITS) - 1;

  private PackedReceive() {}

  static boolean fits(long lag, long age, int ageBits) {
    return (lag >>> (HistoryDecoder.TIME_BITS - ageBits) | age >>> ageBits) == 0;
  }

  static long of(int other, long lag, long ownTime, int ageBits) {
    return PackedPoint.of(other, lag << ageBits | (ownTime & ((1L << ageBits) - 1)));
  }

  static int other(long word) {
    return PackedPoint.timeline(word);
  }

  static long lag(long word, int ageBits) {
    return PackedPoint.time(word) >>> ageBits;
  }

  static long age(long word, long rowTime, int ageBits) {
    return (rowTime - word) & ((1L << ageBits) - 1);
  }

  static int shape(int length, int ageBits) {
    return ageBits << LENGTH_BITS | length;
  }

  static int rowLength(long place) {
    return ChunkRing.shape(place) & LENGTH_MASK;
  }

  static int ageBits(long place) {
    return ChunkRing.shape(place) >>> LENGTH_BITS;
  }
}
