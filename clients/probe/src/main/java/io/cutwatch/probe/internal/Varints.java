package io.cutwatch.probe.internal;

/**
 * Varints as little-endian words, so that one store writes a record or half of one. There is no
 * branch to mispredict, and each method is small enough for the quick compiler to inline.
 */
final class Varints {
  /** A short number has at most this many bits, and takes up to three bytes. */
  static final int SHORT_BITS = 21;

  static final int SHORT_BYTES = 3;

  /** The most bits of a number whose varint fits in a word. */
  static final int WORD_BITS = 56;

  private static final long TOP_BITS = 0x8080_8080_8080_8080L;
  private static final long BYTES = 0x0101_0101_0101_0101L;

  private Varints() {}

  /** Two short numbers, one after the other. */
  static long pair(long first, long second) {
    return shortWord((int) first)
        | (long) shortWord((int) second) << (shortLength((int) first) << 3);
  }

  static int pairLength(long first, long second) {
    return shortLength((int) first) + shortLength((int) second);
  }

  static long word(long value) {
    long bytes = inBytes(inQuarters(inHalves(value)));
    return bytes | (upToLast(nonZero(bytes)) >>> Byte.SIZE);
  }

  /** The length of a {@link #word}. */
  static int length(long word) {
    return 1 + (int) ((((word & TOP_BITS) >>> 7) * BYTES) >>> 56);
  }

  static int shortLength(int value) {
    return 1 + ((0x7f - value) >>> 31) + ((0x3fff - value) >>> 31);
  }

  static int shortWord(int value) {
    return spread(value) + (0x8080 >>> (24 - (shortLength(value) << 3)));
  }

  private static int spread(int value) {
    return value + (value & ~0x7f) + ((value & ~0x3fff) << 1);
  }

  private static long inHalves(long value) {
    return (value & 0xfff_ffffL) | ((value << 4) & 0x0fff_ffff_0000_0000L);
  }

  private static long inQuarters(long halves) {
    return (halves & 0x3fff_0000_3fffL) | ((halves << 2) & 0x3fff_0000_3fff_0000L);
  }

  private static long inBytes(long quarters) {
    return (quarters & 0x7f_007f_007f_007fL) | ((quarters << 1) & 0x7f00_7f00_7f00_7f00L);
  }

  /** The top bit of each byte that has one of its other bits set. */
  private static long nonZero(long bytes) {
    return (bytes + ~TOP_BITS) & TOP_BITS;
  }

  /** Copies each byte's bits to all the bytes below it. */
  private static long upToLast(long bits) {
    long two = bits | (bits >>> 8);
    long four = two | (two >>> 16);
    return four | (four >>> 32);
  }
}
