package io.cutwatch.cli;

import java.time.Duration;

/**
 * Keeps a heap that may grow at about half as much again as is live. G1 sizes one by the time that
 * its pauses take, which tells nothing where the young part is fixed. On a busy machine it adds to
 * a heap without end, and on a calm one it leaves it so full that one marking follows another.
 */
final class HeapSizing {
  /** In a backlog the old part is low for less than a second. */
  static final Duration PERIOD = Duration.ofMillis(200);

  /** The old part is marked when it is this full. The launcher says so too. */
  static final int MARKED_AT_PERCENT = 75;

  static final int USUAL_FREE_PERCENT = 10;
  static final int AMPLE_FREE_PERCENT = 35;
  private static final int SHRUNK_FREE_PERCENT = 30;
  private static final int LOW_PERCENT = 60;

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

    /** As {@link #mark}, and it gives back all but so much free room. */
    void markAndShrink(int mostFreePercent);

    void keepFree(int percent);
  }

  private final Heap heap;
  private long markedBytes;
  private long shrunkBytes;
  private long roomyAtCollections;

  HeapSizing(Heap heap) {
    this.heap = heap;
    markedBytes = heap.bytes();
    shrunkBytes = markedBytes;
  }

  /** Call once in each {@link #PERIOD}. */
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
    } else if (hasOutgrown(bytes, shrunkBytes) && heap.oldBytes() < bytes / 100 * LOW_PERCENT) {
      // Garbage counts as used, so where there is much, only a marking just after its removal
      // helps.
      heap.markAndShrink(SHRUNK_FREE_PERCENT);
      shrunkBytes = heap.bytes();
      markedBytes = shrunkBytes;
    } else if (hasOutgrown(bytes, markedBytes)) {
      mark();
    } else {
      markedBytes = Math.min(markedBytes, bytes);
      shrunkBytes = Math.min(shrunkBytes, bytes);
    }
  }

  private static boolean hasOutgrown(long bytes, long earlierBytes) {
    return bytes > earlierBytes + earlierBytes / GROWTH_DIVISOR;
  }

  private void mark() {
    heap.mark();
    markedBytes = heap.bytes();
  }
}
