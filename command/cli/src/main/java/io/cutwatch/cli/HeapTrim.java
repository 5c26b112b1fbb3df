package io.cutwatch.cli;

import java.util.function.LongSupplier;

/**
 * Has the collector give back what a heap has grown by without need. G1 adds to a heap whenever its
 * pauses take a few percent of the time, as on a busy machine, though a node's young part is fixed
 * and gains nothing. It shrinks one only after a marking, which that very growth puts off.
 */
final class HeapTrim {
  /** A heap may grow by this part of itself between two markings. */
  private static final int GROWTH_DIVISOR = 12;

  private final LongSupplier heapBytes;
  private final Runnable mark;
  private long markedBytes;

  HeapTrim(LongSupplier heapBytes, Runnable mark) {
    this.heapBytes = heapBytes;
    this.mark = mark;
    markedBytes = heapBytes.getAsLong();
  }

  /** Call now and then. */
  void look() {
    long bytes = heapBytes.getAsLong();
    if (bytes > markedBytes + markedBytes / GROWTH_DIVISOR) {
      mark.run();
      markedBytes = heapBytes.getAsLong();
    } else {
      markedBytes = Math.min(markedBytes, bytes);
    }
  }
}
