package io.cutwatch.server.rocksdb;

import java.util.Arrays;

/**
 * A Bloom filter of a fixed size, which costs one cache miss where RocksDB's own cost a native call
 * and a miss for each file. Past its capacity it only rules out fewer keys. It has one writer, and
 * a reader may miss a key that is being added.
 */
final class KeyFilter {
  private static final int WORD_BITS = 19;
  private static final int BITS_PER_KEY = 3;

  /** With so many keys, a tenth of all others pass. */
  static final int CAPACITY = 6 << 20;

  private final long[] words = new long[1 << WORD_BITS];

  void add(byte[] key) {
    long hash = hash(key);
    words[wordOf(hash)] |= maskOf(hash);
  }

  boolean mayHave(byte[] key) {
    long hash = hash(key);
    return (~words[wordOf(hash)] & maskOf(hash)) == 0;
  }

  /** Lets every key pass. */
  void fill() {
    Arrays.fill(words, -1);
  }

  private static long hash(byte[] key) {
    long hash = 0;
    for (byte next : key) {
      hash = (hash + next + 1) * 0x9E3779B97F4A7C15L;
    }
    return (hash ^ hash >>> 32) * 0xD6E8FEB86659FD93L;
  }

  private static int wordOf(long hash) {
    return (int) (hash >>> (Long.SIZE - WORD_BITS));
  }

  private static long maskOf(long hash) {
    long mask = 0;
    for (int bit = 1; bit <= BITS_PER_KEY; bit++) {
      mask |= 1L << (hash >>> (Long.SIZE - WORD_BITS - 6 * bit));
    }
    return mask;
  }
}
