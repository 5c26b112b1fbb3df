package io.cutwatch.checker.index;

/**
 * Consecutive entries of one history, in a ring that overwrites its oldest. Entries are numbered
 * from the first ever added, and their first word never falls.
 *
 * <p>The entry at {@link #first} only marks where the window starts: every later one is here. One
 * thread may add while none reads, and any number may read while none adds.
 */
public abstract class Window {
  static final int MIN_ENTRIES = 4;

  private static final int LINE_WORDS = 8;

  private final int width;
  private final WindowBudget budget;
  long[] words;
  int mask = MIN_ENTRIES - 1;
  long end;
  private long oldestKept;

  /** While {@link #end} is below this, an entry can be added with no question asked. */
  private long freeUntil;

  /** The most entries that it may grow to, or 0 while the budget takes it to be idle. */
  int limit;

  // For the budget.
  long endAtReview;
  int idleReviews;

  Window(int width, WindowBudget budget) {
    this.width = width;
    this.budget = budget;
    words = new long[MIN_ENTRIES * width];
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

  /**
   * Loads about so many words after the last entry into the processor's cache. Stores that miss it
   * wait for each other, but such loads overlap. The result means nothing.
   */
  final long touchAhead(int count) {
    int from = ((int) end & mask) * width;
    long sum = 0;
    for (int at = from, to = Math.min(words.length, from + count + LINE_WORDS);
        at < to;
        at += LINE_WORDS) {
      sum += words[at];
    }
    return sum;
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
    while (end - first() + entries > capacity && capacity <= limit / 2) {
      capacity *= 2;
    }
    resize(capacity);
    freeUntil = capacity <= limit / 2 ? first() + capacity : Long.MAX_VALUE;
  }

  /** Sets the limit, and drops the oldest entries that {@code capacity} has no room for. */
  final void allow(int newLimit, int capacity) {
    limit = newLimit;
    freeUntil = 0;
    resize(capacity);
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

  /**
   * The last entry with at most {@code bound} in a word that never falls, or {@code first() - 1}.
   * Entries are spread about evenly, so it starts with a guess, which saves most cache misses.
   */
  final long lastAtMost(int word, long bound) {
    long low = first();
    long high = end - 1;
    long highest = words[((int) high & mask) * width + word];
    if (highest <= bound) {
      return high;
    }
    long lowest = words[((int) low & mask) * width + word];
    if (lowest > bound) {
      return low - 1;
    }
    long probe = guess(low, lowest, high, highest, bound);
    for (long stride = 2; high - low > 1; stride *= 3) {
      if (probe <= low || probe >= high) {
        probe = stride == 2 ? Math.max(low + 1, Math.min(high - 1, probe)) : (low + high) >>> 1;
      }
      if (words[((int) probe & mask) * width + word] <= bound) {
        low = probe;
        probe += stride;
      } else {
        high = probe;
        probe -= stride;
      }
      stride = Math.min(stride, mask);
    }
    return low;
  }

  private static long guess(long low, long lowest, long high, long highest, long bound) {
    return high - (long) ((float) (highest - bound) / (highest - lowest) * (high - low));
  }

  /** Loads what {@link #lastAtMost} will try first for the first word. The result means nothing. */
  final long touchNear(long bound) {
    long lowest = words[((int) first() & mask) * width];
    long highest = words[((int) (end - 1) & mask) * width];
    if (bound >= highest || bound < lowest) {
      return 0;
    }
    long probe = guess(first(), lowest, end - 1, highest, bound);
    return words[((int) (probe - 3) & mask) * width]
        + words[((int) (probe + 1) & mask) * width]
        + words[((int) (probe + 5) & mask) * width];
  }
}
