package io.cutwatch.cli;

import java.time.Duration;

/**
 * Holds a heap that may grow to a goal. G1 sizes one by the time that its pauses take, which tells
 * nothing where the young part is fixed, and on a busy machine it adds to a heap without end. It
 * also leaves more garbage in a larger heap, so no ratio of used to free brings that back.
 *
 * <p>The goal is {@link #BUDGET_BYTES} for as long as what is live fits in that at all, even if one
 * marking must then follow another. Past that it is half as much again as is live.
 */
final class HeapSizing {
  /** In a backlog the old part is low for less than a second. */
  static final Duration PERIOD = Duration.ofMillis(200);

  /** With what a node has outside its heap, this stays under 1.5 GiB. */
  private static final long BUDGET_BYTES = 992L << 20;

  /** The old part is marked when it is this full. The launcher says so too. */
  static final int MARKED_AT_PERCENT = 75;

  /** A marking, and the collections that free what it found, take fewer than this. */
  static final int COLLECTIONS_PER_CYCLE = 12;

  private static final int USUAL_FREE_PERCENT = 10;
  private static final int LEAST_FREE_PERCENT = 5;
  private static final int AMPLE_FREE_PERCENT = 35;

  /** The young part, and room to collect it, need the rest of the budget. */
  private static final long MOST_LIVE_IN_BUDGET_BYTES = 864L << 20;

  /** Garbage alone can keep the old part full for one cycle. */
  private static final int CYCLES_TO_OUTGROW = 2;

  /** Half of the young part, which on average is in use as a marking ends. */
  private static final long YOUNG_IN_USE_BYTES = 48L << 20;

  /** A heap may pass its goal by this part. */
  private static final int SLACK_DIVISOR = 32;

  /** The collector resizes it at the end of each marking, and counts garbage as used. */
  interface Heap {
    long bytes();

    long oldBytes();

    long collections();

    /** Returns once it has been marked, which stops nothing for long. */
    void mark();

    /** Bounds the room that markings leave from now on. The most prevails. */
    void keepFree(int leastPercent, int mostPercent);
  }

  private final Heap heap;
  private final long leastGoalBytes;
  private long goalBytes;
  private long markedAtCollections;

  // Since when the old part has been full, and the least that it has had meanwhile.
  private long roomyAtCollections;
  private long leastFullBytes = Long.MAX_VALUE;

  HeapSizing(Heap heap) {
    this.heap = heap;
    leastGoalBytes = Math.max(BUDGET_BYTES, heap.bytes());
    goalBytes = leastGoalBytes;
  }

  /** Call once in each {@link #PERIOD}. */
  void look() {
    long bytes = heap.bytes();
    long oldBytes = heap.oldBytes();
    goalBytes = Math.min(goalBytes, goalFor(oldBytes));
    leastFullBytes = Math.min(leastFullBytes, oldBytes);
    boolean roomy = oldBytes < bytes / 100 * MARKED_AT_PERCENT;
    if (roomy) {
      startCounting();
    } else if (heap.collections() - roomyAtCollections
        >= (long) CYCLES_TO_OUTGROW * COLLECTIONS_PER_CYCLE) {
      goalBytes = goalFor(leastFullBytes);
      growToGoal();
      startCounting();
    }

    boolean tooLarge = heap.bytes() > goalBytes + goalBytes / SLACK_DIVISOR;
    heap.keepFree(USUAL_FREE_PERCENT, tooLarge ? freePercentAtGoal() : 100);
    // A full one is marked anyway, and a further marking would cut short what follows that.
    if (tooLarge && roomy && heap.collections() - markedAtCollections >= COLLECTIONS_PER_CYCLE) {
      mark();
    }
  }

  private long goalFor(long liveBytes) {
    return liveBytes <= MOST_LIVE_IN_BUDGET_BYTES
        ? leastGoalBytes
        : Math.max(leastGoalBytes, liveBytes * 100 / (100 - AMPLE_FREE_PERCENT));
  }

  private void growToGoal() {
    if (heap.bytes() < goalBytes - goalBytes / SLACK_DIVISOR) {
      heap.keepFree(freePercentAtGoal(), 100);
      mark();
    }
  }

  private int freePercentAtGoal() {
    long usedBytes = heap.oldBytes() + YOUNG_IN_USE_BYTES;
    return (int) Math.max(LEAST_FREE_PERCENT, 100 - 100 * usedBytes / goalBytes);
  }

  private void startCounting() {
    roomyAtCollections = heap.collections();
    leastFullBytes = Long.MAX_VALUE;
  }

  private void mark() {
    heap.mark();
    markedAtCollections = heap.collections();
  }
}
