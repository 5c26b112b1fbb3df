package io.cutwatch.checker.index;

/**
 * The latest events of one kind, in the order in which they were read. A share follows the logs of
 * its own flags and keys, so it never visits a history for the sake of others.
 *
 * <pre>
 * entry:  timeline and position; type and time; wall time; the key's number
 * </pre>
 */
public final class ChangeLog {
  static final int WIDTH = 4;

  /** It has room for so many of the largest steps. */
  private static final int STEPS_KEPT = 4;

  private static final int MAX_ENTRIES = 1 << 16;

  private long[] words = new long[16 * WIDTH];
  private long first;
  private long end;
  private long step;
  private long endAtStep;

  void add(long stepNumber, long[] entry, int at) {
    if (step != stepNumber) {
      step = stepNumber;
      endAtStep = end;
    }
    int capacity = words.length / WIDTH;
    if (STEPS_KEPT * (end - endAtStep) > capacity && capacity < MAX_ENTRIES) {
      grow();
    }
    write(words, slot(end++), entry[at], entry[at + 1], entry[at + 2], entry[at + 3]);
    first = Math.max(first, end - words.length / WIDTH);
  }

  static void write(long[] into, int at, long place, long typeAndTime, long wall, long key) {
    into[at] = place;
    into[at + 1] = typeAndTime;
    into[at + 2] = wall;
    into[at + 3] = key;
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

  public int timeline(long entry) {
    return Heard.timeline(words[slot(entry)]);
  }

  public long position(long entry) {
    return Heard.time(words[slot(entry)]);
  }

  /** RAISE, LOWER, or that of a record which changes no flag. */
  public int type(long entry) {
    return Heard.timeline(words[slot(entry) + 1]);
  }

  public long time(long entry) {
    return Heard.time(words[slot(entry) + 1]);
  }

  public long wall(long entry) {
    return words[slot(entry) + 2];
  }

  /** Of a keyed flag: {@link Key#number}. */
  public long keyNumber(long entry) {
    return words[slot(entry) + 3];
  }
}
