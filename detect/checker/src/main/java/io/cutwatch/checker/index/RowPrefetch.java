package io.cutwatch.checker.index;

import static io.cutwatch.checker.index.RowLists.PLACE;
import static io.cutwatch.checker.index.RowLists.TIME;

/**
 * Loads the rows with which some coming searches will begin into the processor's cache. In one
 * search each miss waits for the last, but here those of many overlap.
 */
public final class RowPrefetch {
  private static final int CAPACITY = 128;

  private final RunIndex run;

  // PackedPoint words.
  private final long[] laterPoints = new long[CAPACITY];
  private final long[] earlierPoints = new long[CAPACITY];

  private final long[] places = new long[2 * CAPACITY];
  private int count;

  @SuppressWarnings("UnusedVariable") // Written so that the compiler keeps the loads.
  private long touched;

  public RowPrefetch(RunIndex run) {
    this.run = run;
  }

  /** A chain will be sought between these points. The earlier time must be above 0. */
  public void add(int later, long laterTime, int earlier, long earlierTime) {
    if (count < CAPACITY) {
      laterPoints[count] = PackedPoint.of(later, laterTime);
      earlierPoints[count++] = PackedPoint.of(earlier, earlierTime - 1);
    }
  }

  public void load() {
    if (count > 1) {
      load(run.log().rows.receives, laterPoints, -1);
      load(run.log().hearers, earlierPoints, 1);
    }
    count = 0;
  }

  /** Each point's row, and its neighbour in this direction. */
  private void load(RowLists lists, long[] points, int direction) {
    long sum = 0;
    for (int i = 0; i < count; i++) {
      int timeline = PackedPoint.timeline(points[i]);
      long end = lists.end(timeline);
      sum += lists.get(timeline, end - 1, TIME) + lists.get(timeline, end - 4, TIME);
    }
    int rows = 0;
    for (int i = 0; i < count; i++) {
      int timeline = PackedPoint.timeline(points[i]);
      long last = lists.end(timeline) - 1;
      long row = Math.min(last, lists.firstAbove(timeline, TIME, PackedPoint.time(points[i])));
      places[rows++] = lists.get(timeline, row, PLACE);
      places[rows++] = lists.get(timeline, Math.min(last, row + direction), PLACE);
    }
    for (int i = 0; i < rows; i++) {
      sum += lists.ring.has(places[i]) ? ReceiveRow.touch(lists.ring, places[i]) : 0;
    }
    touched = sum;
  }
}
