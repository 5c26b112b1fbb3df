package io.cutwatch.checker.index;

import java.util.Arrays;

/**
 * Where each history's rows of one kind lie in a {@link PageRing}. They are numbered in their
 * order, and no word of their entries ever falls. A history's <em>first</em> entry is of a row that
 * is gone, and stands for all that came before. That is all that an idle history keeps.
 *
 * <pre>
 * entry:  the latest time so far, the place; for events, also the position and the wall time
 * </pre>
 */
final class RowLists {
  static final int TIME = 0;
  static final int PLACE = 1;
  static final int POSITION = 2;
  static final int WALL = 3;

  /** How many to {@link #touch} at once. */
  private static final int BATCH = 64;

  private static final int CAPACITY_BITS = 5;
  private static final long ONE_ROW = 1 << CAPACITY_BITS;

  final PageRing ring;
  private final int width;
  private final long[] empty;
  private long bytes;

  /** By timeline, a ring of entries. */
  private long[][] lists = {};

  /** By timeline, its {@link #end} and the logarithm of how many entries its list has. */
  private long[] extents = {};

  private int nextShrunk;

  /** Its entries have the words up to this one. */
  RowLists(PageRing ring, int lastWord) {
    this.ring = ring;
    width = lastWord + 1;
    empty = new long[width];
  }

  /** Call while no task runs, before anything concerns so many timelines. */
  void makeRoom(int timelines) {
    int before = lists.length;
    if (timelines > before) {
      lists = Arrays.copyOf(lists, timelines + timelines / 4);
      extents = Arrays.copyOf(extents, lists.length);
      Arrays.fill(lists, before, lists.length, empty);
    }
  }

  synchronized long bytes() {
    return bytes;
  }

  private synchronized void countWords(int more) {
    bytes += (long) Long.BYTES * more;
  }

  /** The number of the row after the last. */
  long end(int timeline) {
    return extents[timeline] >> CAPACITY_BITS;
  }

  private int capacity(int timeline) {
    return 1 << (int) (extents[timeline] & (ONE_ROW - 1));
  }

  long get(int timeline, long row, int word) {
    return lists[timeline][indexOf(row, capacity(timeline)) + word];
  }

  private int indexOf(long row, int capacity) {
    return ((int) row & (capacity - 1)) * width;
  }

  /** Adds a {@link PageWriter}'s entries, which follow their timelines, less {@code first}. */
  void addAll(long[] entries, int length, int first) {
    int stride = width + 1;
    for (int from = 0; from < length; from += BATCH * stride) {
      int to = Math.min(length, from + BATCH * stride);
      touch(entries, from, to, first);
      for (int at = from + 1; at < to; at += stride) {
        add((int) entries[at - 1] - first, entries, at);
      }
    }
  }

  /**
   * Loads what {@link #add} will write into the processor's cache. In so short a loop, the misses
   * overlap.
   */
  private void touch(long[] entries, int from, int to, int first) {
    long sum = 0;
    for (int at = from; at < to; at += width + 1) {
      sum += touch((int) entries[at] - first);
    }
    // Never so. Tasks that all wrote one field would fight over it, and the loads must stay.
    if (sum == Long.MIN_VALUE) {
      nextShrunk = 0;
    }
  }

  /** Loads the end of a list into the processor's cache. The result means nothing. */
  long touch(int timeline) {
    return get(timeline, end(timeline), TIME) + get(timeline, end(timeline) + 1, PLACE);
  }

  /** Tasks may add at once, for different timelines. */
  void add(int timeline, long time, long place, long position, long wall) {
    add(timeline, new long[] {time, place, position, wall}, 0);
  }

  private void add(int timeline, long[] entries, int from) {
    long row = end(timeline);
    if (capacity(timeline) == 1 || ring.has(get(timeline, row + 1, PLACE))) {
      resize(timeline, 2 * capacity(timeline));
    }
    long[] list = lists[timeline];
    int at = indexOf(row, capacity(timeline));
    list[at + TIME] = entries[from + TIME];
    list[at + PLACE] = entries[from + PLACE];
    if (width > POSITION) {
      list[at + POSITION] = entries[from + POSITION];
      list[at + WALL] = entries[from + WALL];
    }
    extents[timeline] += ONE_ROW;
  }

  /** A list that grows repeats its first entry. */
  private void resize(int timeline, int capacity) {
    long[] before = lists[timeline];
    long[] list = new long[capacity * width];
    long end = end(timeline);
    int had = capacity(timeline);
    for (long row = end - capacity; row < end; row++) {
      int from = indexOf(Math.max(row, end - had), had);
      System.arraycopy(before, from, list, indexOf(row, capacity), width);
    }
    countWords(list.length - before.length);
    lists[timeline] = list;
    extents[timeline] = end << CAPACITY_BITS | Integer.numberOfTrailingZeros(capacity);
  }

  /** Frees what the next so many lists no longer need. Call it while no task runs. */
  void shrink(int count) {
    for (int left = Math.min(count, lists.length); left > 0; left--) {
      nextShrunk = (nextShrunk + 1) % lists.length;
      int kept = (int) (end(nextShrunk) - firstAbove(nextShrunk, PLACE, ring.lastGone()));
      int ample = Math.max(1, 4 * Integer.highestOneBit(kept));
      if (ample < capacity(nextShrunk)) {
        resize(nextShrunk, ample);
      }
    }
  }

  /**
   * The first row with more than the bound in this word of its entry, or the {@link #end}. The
   * bound must not be negative. Most that are sought are recent, so it starts from the end.
   */
  long firstAbove(int timeline, int word, long bound) {
    long[] list = lists[timeline];
    int capacity = capacity(timeline);
    long end = end(timeline);
    int step = 1;
    while (step < capacity / 4 && list[indexOf(end - 4L * step, capacity) + word] > bound) {
      step *= 4;
    }
    if (step >= capacity / 4 && list[indexOf(end, capacity) + word] > bound) {
      return end - capacity;
    }
    int above = 0;
    for (; step > 0; step /= 4) {
      // By signs, so that no load waits for another.
      int steps = 0;
      for (int i = 1; i < 4; i++) {
        int back = Math.min(capacity, above + i * step);
        steps += (int) ((bound - list[indexOf(end - back, capacity) + word]) >>> (Long.SIZE - 1));
      }
      above += steps * step;
    }
    return end - above;
  }
}
