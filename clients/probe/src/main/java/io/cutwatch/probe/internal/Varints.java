package io.cutwatch.probe.internal;

/**
 * Varints as little-endian words, so that one store writes a record or half of one. There is no
 * branch to mispredict.
 */
final class Varints {
  /** A short number has at most this many bits, and takes up to three bytes. */
  static final int SHORT_BITS = 21;

  /** The most bits of a number whose varint fits in a word. */
  static final int WORD_BITS = 56;

  /** Multiplying by this puts a number in both halves of a word. */
  private static final long HALVES = 0x1_0000_0001L;

  private Varints() {}

  /**
   * Two short numbers, encoded at once in the halves of a word and then closed up. The top byte,
   * which they never reach, holds their {@link #pairLength}.
   */
  static long pair(long first, long second) {
    long both = first | (second << 32);
    long hasSecondByte = ((both + (0x20_0000 - 0x80) * HALVES) >>> SHORT_BITS) & HALVES;
    long hasThirdByte = ((both + (0x20_0000 - 0x4000) * HALVES) >>> SHORT_BITS) & HALVES;
    long spread = both + (both & (0x1f_ff80 * HALVES)) + ((both & (0x1f_c000 * HALVES)) << 1);
    long bytes = spread | (hasSecondByte << 7) | (hasThirdByte << 15);
    long lengths = HALVES + hasSecondByte + hasThirdByte;
    long closedUp = (int) bytes | ((bytes >>> 32) << ((int) lengths << 3));
    return closedUp | ((lengths + (lengths >>> 32)) << 56);
  }

  static int pairLength(long pair) {
    return (int) (pair >>> 56);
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
}
