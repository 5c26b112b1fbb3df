package io.cutwatch.checker.causality;

import java.util.Arrays;
import java.util.BitSet;

/**
 * Small numbers by a key, the highest key first, for a sweep that only goes back: no key may be
 * above the last one taken. Near keys have a bucket each, so that only far ones cost a heap.
 */
final class BackwardQueue {
  private static final int BUCKETS = 8192;
  private static final int NONE = -1;

  private final ScanQueue far = new ScanQueue();
  private final BitSet occupied = new BitSet(BUCKETS);
  private final int[] firsts = new int[BUCKETS];
  private int[] nexts = new int[BUCKETS];

  /** The key of bucket 0. */
  private long lowest = Long.MAX_VALUE;

  private int bucket;

  BackwardQueue() {
    Arrays.fill(firsts, NONE);
  }

  /** The key must be above 0, and the item not in the queue. */
  void add(long key, int item) {
    if (key < lowest) {
      far.add(item, 0, key);
      return;
    }
    if (item >= nexts.length) {
      nexts = Arrays.copyOf(nexts, 2 * item);
    }
    int into = (int) (key - lowest);
    if (firsts[into] == NONE) {
      occupied.set(into);
    }
    nexts[item] = firsts[into];
    firsts[into] = item;
  }

  /** Moves on to the highest key, and returns it; 0 if the queue is empty. */
  long topKey() {
    if (firsts[bucket] == NONE) {
      occupied.clear(bucket);
      if (occupied.isEmpty()) {
        if (far.size() == 0) {
          return 0;
        }
        lowest = Math.max(1, far.topNewest() - BUCKETS + 1);
        for (; far.topNewest() >= lowest; far.removeTop()) {
          add(far.topNewest(), far.topTimeline());
        }
      }
      bucket = occupied.length() - 1;
    }
    return lowest + bucket;
  }

  /** Call after {@link #topKey}. */
  int removeTop() {
    int item = firsts[bucket];
    firsts[bucket] = nexts[item];
    return item;
  }
}
