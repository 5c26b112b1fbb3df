package io.cutwatch.checker.base;

import io.cutwatch.checker.index.Hashes;
import java.util.BitSet;

/**
 * The bindings of some counts, whatever their tables, in at most 32 MiB. It may take others for
 * members too, which differ with the seed.
 */
final class RecentBindings {
  private static final int LEAST_BITS = 1 << 16;
  private static final int MOST_BITS = 1 << 28;
  private static final int BITS_FOR_A_BYTE = 8;

  private final BitSet bits;
  private final int size;
  private final long seed;

  RecentBindings(long countBytes, long seed) {
    size = (int) Math.min(MOST_BITS, LEAST_BITS + BITS_FOR_A_BYTE * countBytes);
    bits = new BitSet(size);
    this.seed = seed;
  }

  void add(byte[] binding) {
    bits.set(bitOf(binding));
  }

  boolean mayHave(byte[] binding) {
    return bits.get(bitOf(binding));
  }

  private int bitOf(byte[] binding) {
    return Math.floorMod(Hashes.mix(seed + CountKey.hash(binding, 0, binding.length)), size);
  }
}
