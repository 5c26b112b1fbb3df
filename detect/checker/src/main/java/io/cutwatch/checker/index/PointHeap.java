package io.cutwatch.checker.index;

import java.util.Arrays;

/** Timelines, each with a rank and a mark. The highest rank is on top. */
public final class PointHeap {
  public static final long MAX_RANK = (1L << 45) - 1;

  private static final int TIMELINE_BITS = Long.numberOfTrailingZeros(PackedPoint.MAX_TIMELINES);
  private static final long MARK = 1L << TIMELINE_BITS;

  private long[] heap = new long[64];
  private int size;

  /** The entries from {@link #size} up to here are in no order yet. */
  private int end;

  public void clear() {
    size = 0;
    end = 0;
  }

  public boolean isEmpty() {
    return size == 0;
  }

  public void add(long rank, boolean marked, int timeline) {
    reserve(1);
    heap[end++] = entry(rank, timeline) | (marked ? MARK : 0);
    order();
  }

  /** Call before adding so many entries later. */
  public void reserve(int entries) {
    if (end + entries >= heap.length) {
      heap = Arrays.copyOf(heap, 2 * (end + entries));
    }
  }

  /**
   * Adds an entry if {@code wanted} is 1, and not if it is 0, with no branch. Call {@link #order}
   * before looking at the top: a search that has found what it sought need not.
   */
  public void addLaterIf(int wanted, long rank, int timeline) {
    heap[end] = entry(rank, timeline);
    end += wanted;
  }

  /** The same for a marked entry. */
  public void addMarkedLater(long rank, int timeline) {
    heap[end++] = entry(rank, timeline) | MARK;
  }

  public void order() {
    for (; size < end; size++) {
      raise(size, heap[size]);
    }
  }

  private static long entry(long rank, int timeline) {
    return rank << (TIMELINE_BITS + 1) | timeline;
  }

  public int topTimeline() {
    return (int) (heap[0] & (MARK - 1));
  }

  public long topRank() {
    return heap[0] >>> (TIMELINE_BITS + 1);
  }

  public boolean isTopMarked() {
    return (heap[0] & MARK) != 0;
  }

  public void removeTop() {
    int last = --size;
    end = last;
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
