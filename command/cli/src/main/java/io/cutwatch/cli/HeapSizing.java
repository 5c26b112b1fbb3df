package io.cutwatch.cli;

/**
 * Keeps a heap that may grow at about half as much again as is live. G1 sizes one by the time that
 * its pauses take, which tells nothing where the young part is fixed. On a busy machine it adds to
 * a heap without end, and on a calm one it leaves it so full that one marking follows another.
 */
final class HeapSizing {
  /** The old part is marked when it is this full. The launcher says so too. */
  static final int MARKED_AT_PERCENT = 75;

  static final int USUAL_FREE_PERCENT = 10;
  static final int AMPLE_FREE_PERCENT = 35;

  /** A marking, and the collections that free what it found, take fewer than this. */
  static final int COLLECTIONS_PER_CYCLE = 12;

  /** A heap may grow by this part of itself between two markings. */
  private static final int GROWTH_DIVISOR = 12;

  /** The collector resizes it at the end of each marking. */
  interface Heap {
    long bytes();

    long oldBytes();

    long collections();

    /** Returns once it has been marked, which stops nothing for long. */
    void mark();

    void keepFree(int percent);
  }

  private final Heap heap;
  private long markedBytes;
  private long roomyAtCollections;

  HeapSizing(Heap heap) {
    this.heap = heap;
    markedBytes = heap.bytes();
  }

  /** Call about once a second. */
  void look() {
    long bytes = heap.bytes();
    if (heap.oldBytes() < bytes / 100 * MARKED_AT_PERCENT) {
      roomyAtCollections = heap.collections();
    }
    if (heap.collections() - roomyAtCollections >= COLLECTIONS_PER_CYCLE) {
      // Not at every marking: garbage counts as used, so that would grow the heap for ever.
      heap.keepFree(AMPLE_FREE_PERCENT);
      mark();
      heap.keepFree(USUAL_FREE_PERCENT);
      roomyAtCollections = heap.collections();
    } else if (bytes > markedBytes + markedBytes / GROWTH_DIVISOR) {
      mark();
    } else {
      markedBytes = Math.min(markedBytes, bytes);
    }
  }

  private void mark() {
    heap.mark();
    markedBytes = heap.bytes();
  }
}
