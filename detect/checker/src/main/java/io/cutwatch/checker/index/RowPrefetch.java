package io.cutwatch.checker.index;

/**
 * Loads the rows with which some coming searches will begin into the processor's cache. In one
 * search each miss waits for the last, but here those of many overlap.
 */
public final class RowPrefetch {
  private static final int CAPACITY = 128;

  private final RunIndex run;
  private final Directory.Entry entry = new Directory.Entry();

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
    Slabs slabs = run.slabs();
    if (count > 1) {
      load(slabs.byReceiver, laterPoints, -1);
      load(slabs.bySender, earlierPoints, 1);
    }
    count = 0;
  }

  /** Each point's row, and its neighbour in this direction. */
  private void load(Directory directory, long[] points, int direction) {
    ChunkRing ring = run.slabs().ring;
    long sum = 0;
    for (int i = 0; i < count; i++) {
      sum += directory.touchTails(PackedPoint.timeline(points[i]), direction > 0 ? 2 : 1);
    }
    int rows = 0;
    for (int i = 0; i < count; i++) {
      int timeline = PackedPoint.timeline(points[i]);
      long end = directory.rows(timeline);
      long row =
          Math.min(
              end - 1, directory.firstAbove(timeline, Directory.TIME, PackedPoint.time(points[i])));
      for (int left = 2; left > 0 && row >= 0 && row < end; left--, row += direction) {
        directory.find(timeline, row, entry);
        if (ring.has(entry.place)) {
          places[rows++] = entry.place;
        }
      }
    }
    touched = sum + ring.touchWhole(places, rows, PackedReceive.LENGTH_MASK);
  }
}
