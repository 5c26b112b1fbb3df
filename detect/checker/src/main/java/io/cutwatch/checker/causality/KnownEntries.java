package io.cutwatch.checker.causality;

import io.cutwatch.checker.index.Hashes;
import io.cutwatch.checker.index.Timeline;

/**
 * Entries of vector clocks that proofs have worked out. One long interval can be in a match with
 * every process, under each of its keys. An entry never falls along a history, so one that is the
 * same at two times is known for all between. A newer pair of processes may evict one.
 */
public final class KnownEntries {
  private static final int SLOT_BITS = 11;
  private static final int WAYS = 4;

  /** For each slot: the two timelines, the first and the last time, and the entry. */
  private long[] words = {};

  private static final int PAIR = 0;
  private static final int FIRST = 1;
  private static final int LAST = 2;
  private static final int ENTRY = 3;
  private static final int WORDS = 4;

  private int evictions;

  /** How many of the target's events are in the point's past, or {@link ClockEntries#UNKNOWN}. */
  public long get(Timeline from, long time, Timeline target) {
    long pair = pairOf(from, target);
    for (int way = 0; way < WAYS && words.length > 0; way++) {
      int at = slotOf(pair, way);
      if (words[at + PAIR] == pair && words[at + FIRST] <= time && time <= words[at + LAST]) {
        return words[at + ENTRY];
      }
    }
    return ClockEntries.UNKNOWN;
  }

  /** For an entry that is exact, so that no later history can change it. */
  public void put(Timeline from, long time, Timeline target, long entry) {
    words = words.length == 0 ? new long[WORDS << SLOT_BITS] : words;
    long pair = pairOf(from, target);
    int chosen = slotOf(pair, evictions++ & (WAYS - 1));
    for (int way = 0; way < WAYS; way++) {
      int at = slotOf(pair, way);
      if (words[at + PAIR] == pair && words[at + ENTRY] == entry) {
        words[at + FIRST] = Math.min(words[at + FIRST], time);
        words[at + LAST] = Math.max(words[at + LAST], time);
        return;
      }
      chosen = words[at + PAIR] == 0 ? at : chosen;
    }
    words[chosen + PAIR] = pair;
    words[chosen + FIRST] = time;
    words[chosen + LAST] = time;
    words[chosen + ENTRY] = entry;
  }

  /** Not 0, since the two differ. */
  private static long pairOf(Timeline from, Timeline target) {
    return (long) from.number() << Integer.SIZE | target.number();
  }

  private static int slotOf(long pair, int way) {
    return WORDS * ((int) (Hashes.mix(pair) >>> (Long.SIZE - SLOT_BITS)) ^ way);
  }
}
