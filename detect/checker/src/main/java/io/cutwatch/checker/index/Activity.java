package io.cutwatch.checker.index;

import java.util.Arrays;
import java.util.function.IntConsumer;

/**
 * The timelines that have lately gained events, in order, so that a watch need not look at all the
 * others at every step.
 */
public final class Activity {
  private static final int KEPT = 1 << 16;

  private int[] timelines = new int[1 << 8];
  private long count;

  void add(Timeline timeline) {
    if (count == timelines.length && count < KEPT) {
      timelines = Arrays.copyOf(timelines, 2 * timelines.length);
    }
    timelines[(int) count++ & (timelines.length - 1)] = timeline.number();
  }

  /** A mark for {@link #since}. */
  public long now() {
    return count;
  }

  /** Names those added since a mark, some maybe twice. False if too many were to remember. */
  public boolean since(long mark, IntConsumer action) {
    if (count - mark > timelines.length) {
      return false;
    }
    for (long next = mark; next < count; next++) {
      action.accept(timelines[(int) next & (timelines.length - 1)]);
    }
    return true;
  }
}
