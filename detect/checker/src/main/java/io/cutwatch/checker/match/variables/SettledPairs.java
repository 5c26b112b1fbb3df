package io.cutwatch.checker.match.variables;

import io.cutwatch.checker.match.keys.SettledHolders;
import org.agrona.collections.Long2ObjectHashMap;

/**
 * Remembers, for a pattern with just two triggers, the holders that a track need not be paired with
 * again. Flags that overlap all the time would otherwise propose the same pairs for ever.
 */
final class SettledPairs {
  private static final int MAX_TRACKS = 16_384;

  private final Long2ObjectHashMap<SettledHolders> holders = new Long2ObjectHashMap<>();
  private final SettledHolders nobody = new SettledHolders();

  /** {@code key} stands for a track as one trigger. Do not change the result. */
  SettledHolders of(long key) {
    return holders.getOrDefault(key, nobody);
  }

  void add(long key, int holder) {
    if (holders.size() == MAX_TRACKS && !holders.containsKey(key)) {
      holders.clear();
    }
    holders.computeIfAbsent(key, absent -> new SettledHolders()).add(holder);
  }
}
