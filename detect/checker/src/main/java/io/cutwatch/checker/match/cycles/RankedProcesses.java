package io.cutwatch.checker.match.cycles;

import io.cutwatch.checker.index.RunIndex;

/** A heap of processes, with the one on top whose next arc has the least {@link Rank}. */
final class RankedProcesses {
  private final RunIndex run;

  // By place in the heap.
  private final long[] walls;
  private final long[] times;
  private final int[] timelines;
  private int size;

  RankedProcesses(RunIndex run, int capacity) {
    this.run = run;
    walls = new long[capacity];
    times = new long[capacity];
    timelines = new int[capacity];
  }

  boolean isEmpty() {
    return size == 0;
  }

  int top() {
    return timelines[0];
  }

  /** {@link Long#MAX_VALUE} if it is empty. */
  long topWall() {
    return size == 0 ? Long.MAX_VALUE : walls[0];
  }

  void add(int timeline, long wall, long time) {
    rise(size++, timeline, wall, time);
  }

  void removeTop() {
    size--;
    replaceTop(timelines[size], walls[size], times[size]);
  }

  /**
   * A process's next arc mostly belongs near the bottom, so the hole goes all the way down first.
   */
  void replaceTop(int timeline, long wall, long time) {
    int hole = 0;
    for (int child = 1; child < size; child = 2 * hole + 1) {
      int right = Math.min(child + 1, size - 1);
      child =
          right > child && precedes(timelines[right], walls[right], times[right], child)
              ? right
              : child;
      put(hole, timelines[child], walls[child], times[child]);
      hole = child;
    }
    rise(hole, timeline, wall, time);
  }

  private void rise(int from, int timeline, long wall, long time) {
    int hole = from;
    for (; hole > 0 && precedes(timeline, wall, time, (hole - 1) / 2); hole = (hole - 1) / 2) {
      int parent = (hole - 1) / 2;
      put(hole, timelines[parent], walls[parent], times[parent]);
    }
    put(hole, timeline, wall, time);
  }

  private boolean precedes(int timeline, long wall, long time, int place) {
    if (wall != walls[place]) {
      return wall < walls[place];
    }
    var other = new Rank(wall, times[place], run.numbered(timelines[place]));
    return new Rank(wall, time, run.numbered(timeline)).compareTo(other) < 0;
  }

  private void put(int place, int timeline, long wall, long time) {
    timelines[place] = timeline;
    walls[place] = wall;
    times[place] = time;
  }
}
