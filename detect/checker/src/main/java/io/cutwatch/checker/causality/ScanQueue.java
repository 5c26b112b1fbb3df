package io.cutwatch.checker.causality;

import java.util.Arrays;

/** A heap of stretches of history that are yet to be scanned, the newest on top. */
final class ScanQueue {
  private static final int FIRST_CAPACITY = 16;

  private long[] newest = new long[FIRST_CAPACITY];
  private long[] after = new long[FIRST_CAPACITY];
  private int[] timelines = new int[FIRST_CAPACITY];
  private int size;

  int size() {
    return size;
  }

  void clear() {
    size = 0;
  }

  /** Clears it, and gives back the room that it has grown to. */
  void release() {
    clear();
    if (newest.length > FIRST_CAPACITY) {
      resize(FIRST_CAPACITY);
    }
  }

  private void resize(int capacity) {
    newest = Arrays.copyOf(newest, capacity);
    after = Arrays.copyOf(after, capacity);
    timelines = Arrays.copyOf(timelines, capacity);
  }

  /** The top stretch's latest time, or 0 if there is none. */
  long topNewest() {
    return size == 0 ? 0 : newest[0];
  }

  /** The time that the top stretch follows. */
  long topAfter() {
    return after[0];
  }

  int topTimeline() {
    return timelines[0];
  }

  void add(int timeline, long afterTime, long newestTime) {
    if (size == newest.length) {
      resize(2 * size);
    }
    int at = size++;
    for (; at > 0 && newest[(at - 1) >> 1] < newestTime; at = (at - 1) >> 1) {
      move((at - 1) >> 1, at);
    }
    newest[at] = newestTime;
    after[at] = afterTime;
    timelines[at] = timeline;
  }

  void removeTop() {
    int last = --size;
    int at = 0;
    for (int child = 1; child < last; child = 2 * at + 1) {
      if (child + 1 < last && newest[child + 1] > newest[child]) {
        child++;
      }
      if (newest[child] <= newest[last]) {
        break;
      }
      move(child, at);
      at = child;
    }
    move(last, at);
  }

  private void move(int from, int to) {
    newest[to] = newest[from];
    after[to] = after[from];
    timelines[to] = timelines[from];
  }
}
