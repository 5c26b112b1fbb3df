package io.cutwatch.checker.causality;

import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.BitSet;

/**
 * Items, each with a word, by a key, the highest key first, for a sweep that only goes back: no key
 * may be above the last one taken. Near keys have a bucket each, so that only far ones cost a heap.
 */
final class BackwardQueue {
  private static final int BUCKETS = 8192;
  private static final int FIRST_WORDS = 8;
  private static final long[] EMPTY = {};

  private final ScanQueue far = new ScanQueue();
  private final BitSet occupied = new BitSet(BUCKETS);
  private final long[][] buckets = new long[BUCKETS][];
  private final int[] sizes = new int[BUCKETS];
  private final ArrayDeque<long[]> emptied = new ArrayDeque<>();

  /** The key of bucket 0. */
  private long lowest = Long.MAX_VALUE;

  private int top;

  BackwardQueue() {
    Arrays.fill(buckets, EMPTY);
  }

  /** The key must be above 0. */
  void add(long key, int item, long word) {
    if (key < lowest) {
      far.add(item, word, key);
      return;
    }
    int into = (int) (key - lowest);
    int size = sizes[into];
    if (size == buckets[into].length) {
      grow(into);
    }
    buckets[into][size] = item;
    buckets[into][size + 1] = word;
    sizes[into] = size + 2;
  }

  private void grow(int bucket) {
    occupied.set(bucket);
    buckets[bucket] =
        sizes[bucket] == 0 && !emptied.isEmpty()
            ? emptied.pop()
            : Arrays.copyOf(buckets[bucket], Math.max(FIRST_WORDS, 2 * sizes[bucket]));
  }

  /** Moves on to the highest key, and returns it; 0 if the queue is empty. */
  long topKey() {
    return sizes[top] > 0 || moveToNextBucket() ? lowest + top : 0;
  }

  private boolean moveToNextBucket() {
    if (occupied.get(top)) {
      occupied.clear(top);
      emptied.push(buckets[top]);
      buckets[top] = EMPTY;
    }
    if (occupied.isEmpty()) {
      if (far.size() == 0) {
        return false;
      }
      lowest = Math.max(1, far.topNewest() - BUCKETS + 1);
      for (; far.topNewest() >= lowest; far.removeTop()) {
        add(far.topNewest(), far.topTimeline(), far.topAfter());
      }
    }
    top = occupied.length() - 1;
    return true;
  }

  /** Call this and the next after {@link #topKey}. */
  long topWord() {
    return buckets[top][sizes[top] - 1];
  }

  int removeTop() {
    sizes[top] -= 2;
    return (int) buckets[top][sizes[top]];
  }
}
