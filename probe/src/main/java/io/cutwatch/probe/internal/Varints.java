package io.cutwatch.probe.internal;

/**
 * Varints as little-endian words, so that one store writes a record or half of one. There is no
 * branch to mispredict, and the methods for short numbers are small enough for the quick compiler
 * to inline.
 */
final class Varints {
  /** A short number has at most this many bits, and takes up to three bytes. */
  static final int SHORT_BITS = 21;

  /** The most bits of a number whose varint fits in a word. */
  static final int WORD_BITS = 56;

  private Varints() {}

  static int shortLength(int value) {
    return 1 + ((0x7f - value) >>> 31) + ((0x3fff - value) >>> 31);
  }

  static long shortWord(int value, int length) {
    return spread(value) | (0x8080 >>> (24 - (length << 3)));
  }

  static int wordLength(long value) {
    return ((70 - Long.numberOfLeadingZeros(value | 1)) * 37) >>> 8; // Divides by 7, faster.
  }

  static long word(long value, int length) {
    long halves = (value & 0xfff_ffffL) | ((value << 4) & 0x0fff_ffff_0000_0000L);
    long quarters = (halves & 0x3fff_0000_3fffL) | ((halves << 2) & 0x3fff_0000_3fff_0000L);
    long bytes = (quarters & 0x7f_007f_007f_007fL) | ((quarters << 1) & 0x7f00_7f00_7f00_7f00L);
    return bytes | (0x80_8080_8080_8080L >>> (64 - (length << 3)));
  }

  private static int spread(int value) {
    return (value & 0x7f) | ((value << 1) & 0x7f00) | ((value << 2) & 0x7f_0000);
  }
}
