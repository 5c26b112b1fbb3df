package io.cutwatch.checker.index;

/**
 * Consecutive entries of one history, in a ring that overwrites its oldest. Entries are numbered
 * from the first ever added, and their first word never falls.
 *
 * <p>A ring starts small, so that it stays in the processor's cache and spares the collector. It
 * grows when a reader has missed an entry, as far as the {@link WindowBudget} allows.
 *
 * <p>The entry at {@link #first} only marks where the window starts: every later one is here. One
 * thread may add while none reads, and any number may read while none adds.
 */
public abstract class Window {
  /** In place of an entry that a search might start from. */
  public static final long NO_GUESS = -1;

  static final int MIN_ENTRIES = 4;

  private static final int FIRST_DEMAND_WORDS = 1024;
  private static final int LINE_WORDS = 8;
  private static final int DENSITY_ENTRIES = 1024;
  private static final int MAX_REFINEMENTS = 3;

  private final int width;
  private final WindowBudget budget;
  long[] words;
  int mask = MIN_ENTRIES - 1;
  long end;
  private long oldestKept;
  private float density;

  /** While {@link #end} is below this, an entry can be added with no question asked. */
  private long freeUntil;

  /** The most entries that it may grow to, or 0 while the budget takes it to be idle. */
  int limit;

  /** The most entries that its readers are known to need. */
  private int demand;

  // For the budget.
  long endAtReview;
  int idleReviews;

  Window(int width, WindowBudget budget) {
    this.width = width;
    this.budget = budget;
    words = new long[MIN_ENTRIES * width];
    demand = budget == WindowBudget.UNBOUNDED ? Integer.MAX_VALUE : FIRST_DEMAND_WORDS / width;
  }

  public final long first() {
    return Math.max(oldestKept, end - mask - 1);
  }

  /** The number of the next entry to be added. */
  public final long end() {
    return end;
  }

  final int width() {
    return width;
  }

  final int capacity() {
    return mask + 1;
  }

  /** Call before adding so many entries. They may still overwrite each other. */
  final void reserve(int entries) {
    if (end + entries > freeUntil) {
      makeRoom(entries);
    }
  }

  private void makeRoom(int entries) {
    if (limit == 0) {
      budget.admit(this);
    }
    int capacity = capacity();
    int most = Math.min(limit, demand);
    while (end - first() + entries > capacity && capacity <= most / 2) {
      capacity *= 2;
    }
    resize(capacity);
    measureDensity();
    freeUntil = capacity <= most / 2 ? first() + capacity : Long.MAX_VALUE;
  }

  /** A reader wanted an entry that is gone. Readers may race here, since all write the same. */
  final void noteMiss() {
    if (end - first() > mask) {
      demand = (int) Math.min(Integer.MAX_VALUE, 4L * capacity());
      freeUntil = 0;
    }
  }

  /** Sets the limit, and drops the oldest entries that {@code capacity} has no room for. */
  final void allow(int newLimit, int capacity) {
    limit = newLimit;
    freeUntil = 0;
    resize(capacity);
  }

  /** Drops the entries before this one, which then only marks the start. */
  final void startAt(long entry) {
    oldestKept = Math.max(oldestKept, entry);
  }

  private void resize(int capacity) {
    if (capacity == capacity()) {
      return;
    }
    long[] moved = new long[capacity * width];
    oldestKept = Math.max(first(), end - capacity);
    for (long next = oldestKept; next < end; ) {
      int from = (int) next & mask;
      int to = (int) next & (capacity - 1);
      int count = (int) Math.min(end - next, Math.min(capacity() - from, capacity - to));
      System.arraycopy(words, from * width, moved, to * width, count * width);
      next += count;
    }
    words = moved;
    mask = capacity - 1;
  }

  /** At least the first word of the last entry. A subclass has it in a field, to save a miss. */
  abstract long highest();

  /** Notes how many entries have lately come for each step of the first word. */
  final void measureDensity() {
    long first = Math.max(first(), end - DENSITY_ENTRIES);
    density = (float) (end - first) / (highest() - words[((int) first & mask) * width] + 1);
  }

  /**
   * The last entry with at most {@code bound} in its first word, or {@code first() - 1}. Entries
   * are spread about evenly, so it starts with a guess, which saves most cache misses.
   */
  final long lastAtMost(long bound) {
    return bound >= highest() ? end - 1 : lastAtMost(0, bound, refine(guess(bound), bound));
  }

  /** A guess from far back is off by many cache lines, but what is there says by about how many. */
  private long refine(long guess, long bound) {
    long probe = guess;
    for (int left = MAX_REFINEMENTS; left > 0; left--) {
      long off = (long) ((bound - words[((int) probe & mask) * width]) * density);
      if (Math.abs(off) < LINE_WORDS / 2) {
        break;
      }
      probe = Math.max(first(), Math.min(end - 1, probe + Math.min(off, mask)));
    }
    return probe;
  }

  /** The same for any word that never falls, starting from an entry that is in the window. */
  final long lastAtMost(int word, long bound, long guess) {
    long low = first() - 1;
    long high = end;
    long probe = guess;
    for (long stride = 2; high - low > 1; stride = Math.min(3 * stride, mask)) {
      if (probe <= low || probe >= high) {
        probe = (low + high) >> 1;
      }
      if (words[((int) probe & mask) * width + word] <= bound) {
        low = probe;
        probe += stride;
      } else {
        high = probe;
        probe -= stride;
      }
    }
    return low;
  }

  private long guess(long bound) {
    return Math.max(first(), end - 1 - (long) ((highest() - bound) * density));
  }
}
