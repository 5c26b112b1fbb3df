package io.cutwatch.probe.internal;

/**
 * Varints of up to three bytes, as parts of a record that is held in a long and written with one
 * store. Nearly all records are that short. There is no branch to mispredict, and each method is
 * small enough for the quick compiler to inline.
 */
final class ShortVarint {
  /** A number is short if it has no higher bit than this many. */
  static final int BITS = 21;

  private ShortVarint() {}

  static int length(int value) {
    return 1 + ((0x7f - value) >>> 31) + ((0x3fff - value) >>> 31);
  }

  /** The bytes, least significant first. */
  static long bytes(int value, int length) {
    return spread(value) | (0x8080 >>> (24 - (length << 3)));
  }

  private static int spread(int value) {
    return (value & 0x7f) | ((value << 1) & 0x7f00) | ((value << 2) & 0x7f_0000);
  }
}
