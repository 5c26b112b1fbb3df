package io.cutwatch.checker.index;

/**
 * Where the latest events of one kind are, in the order in which they were read. A share follows
 * the logs of its own flags and keys, so it never visits a history for the sake of others.
 *
 * <pre>
 * entry:  the key's {@link Key#route route}; timeline and position
 * </pre>
 */
public final class ChangeLog {
  private static final int WIDTH = 2;

  /** It has room for so many of the largest steps. */
  private static final int STEPS_KEPT = 8;

  private static final int MAX_ENTRIES = 1 << 18;

  private long[] words = new long[16 * WIDTH];
  private long first;
  private long end;
  private long step;
  private long endAtStep;

  void add(long stepNumber, int route, long place) {
    if (step != stepNumber) {
      step = stepNumber;
      endAtStep = end;
    }
    int capacity = words.length / WIDTH;
    if (STEPS_KEPT * (end - endAtStep) > capacity && capacity < MAX_ENTRIES) {
      grow();
    }
    words[slot(end)] = route;
    words[slot(end++) + 1] = place;
    first = Math.max(first, end - words.length / WIDTH);
  }

  private void grow() {
    long[] larger = new long[2 * words.length];
    for (long entry = first; entry < end; entry++) {
      int to = (int) (WIDTH * entry) & (larger.length - 1);
      System.arraycopy(words, slot(entry), larger, to, WIDTH);
    }
    words = larger;
  }

  private int slot(long entry) {
    return (int) (WIDTH * entry) & (words.length - 1);
  }

  /** The oldest entry that it still has. */
  public long first() {
    return first;
  }

  /** The number of the next entry to be added. */
  public long end() {
    return end;
  }

  public int keyRoute(long entry) {
    return (int) words[slot(entry)];
  }

  public int timeline(long entry) {
    return Heard.timeline(words[slot(entry) + 1]);
  }

  public long position(long entry) {
    return Heard.time(words[slot(entry) + 1]);
  }
}
