package io.cutwatch.checker.causality;

import io.cutwatch.checker.index.Heard;
import java.util.Arrays;

/** Timelines, each with a rank below 2^45 and a mark. The highest rank is on top. */
final class PointHeap {
  private static final int TIMELINE_BITS = Long.numberOfTrailingZeros(Heard.MAX_TIMELINES);
  private static final long MARK = 1L << TIMELINE_BITS;

  private long[] heap = new long[64];
  private int size;

  void clear() {
    size = 0;
  }

  boolean isEmpty() {
    return size == 0;
  }

  void add(long rank, boolean marked, int timeline) {
    if (size == heap.length) {
      heap = Arrays.copyOf(heap, 2 * size);
    }
    raise(size++, rank << (TIMELINE_BITS + 1) | (marked ? MARK : 0) | timeline);
  }

  int topTimeline() {
    return (int) (heap[0] & (MARK - 1));
  }

  long topRank() {
    return heap[0] >>> (TIMELINE_BITS + 1);
  }

  boolean isTopMarked() {
    return (heap[0] & MARK) != 0;
  }

  void removeTop() {
    int last = --size;
    int hole = 0;
    // The hole goes all the way down, by arithmetic: which child is greater cannot be predicted.
    for (int child = 1; child < last; child = 2 * hole + 1) {
      child += (int) ((heap[child] - heap[child + 1]) >>> (Long.SIZE - 1));
      heap[hole] = heap[child];
      hole = child;
    }
    if (hole < last) {
      raise(hole, heap[last]);
    }
  }

  private void raise(int from, long entry) {
    int hole = from;
    for (; hole > 0 && heap[(hole - 1) >> 1] < entry; hole = (hole - 1) >> 1) {
      heap[hole] = heap[(hole - 1) >> 1];
    }
    heap[hole] = entry;
  }
}
