package io.cutwatch.probe.internal;

import static java.nio.charset.StandardCharsets.UTF_8;

/** The one hash of the formats. It catches accidents; it is no defence against forgery. */
public final class Hash {
  /** Multiplying by this spreads a key into the high bits, which is enough for a table. */
  static final long GOLDEN_RATIO = 0x9e3779b97f4a7c15L;

  private Hash() {}

  public static long of(long seed, String text) {
    byte[] bytes = text.getBytes(UTF_8);
    return of(seed, bytes, bytes.length);
  }

  /** Folds in little-endian words, the last one padded with zeros. */
  public static long of(long seed, byte[] bytes, int length) {
    long hash = seed + length;
    int at = 0;
    for (; at + Long.BYTES <= length; at += Long.BYTES) {
      hash = mix(hash ^ LittleEndian.word(bytes, at));
    }
    return mix(hash ^ LittleEndian.number(bytes, at, length - at));
  }

  /** MurmurHash3's finalizer. */
  static long mix(long value) {
    return fold(fold(fold(value) * 0xff51afd7ed558ccdL) * 0xc4ceb9fe1a85ec53L);
  }

  private static long fold(long value) {
    return value ^ (value >>> 33);
  }
}
