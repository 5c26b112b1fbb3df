package io.cutwatch.checker.index;

/**
 * The events of the last few steps, in the order in which they were read: where each is, and just
 * enough for a share to tell whether it is one of its own. So a share never visits a history for
 * the sake of other flags or keys.
 *
 * <pre>
 * entry:  the key's {@link Key#route route} and the flag; timeline and position
 * </pre>
 */
public final class ChangeLog {
  static final int WIDTH = 2;

  /** It has room for so many of the largest steps. */
  private static final int STEPS_KEPT = 8;

  private static final int MAX_WORDS = 1 << 21;

  private long[] words = new long[64];
  private long first;
  private long end;

  /** Adds the entries in so many words. */
  void add(long[] entries, int count) {
    if ((long) STEPS_KEPT * count > words.length && words.length < MAX_WORDS) {
      grow((int) Math.min(MAX_WORDS, 2 * Long.highestOneBit((long) STEPS_KEPT * count)));
    }
    for (int next = 0; next < count; ) {
      int length = Math.min(count - next, words.length - slot(end));
      System.arraycopy(entries, next, words, slot(end), length);
      next += length;
      end += length / WIDTH;
    }
    first = Math.max(first, end - words.length / WIDTH);
  }

  private void grow(int length) {
    long[] larger = new long[length];
    for (long entry = first; entry < end; entry++) {
      System.arraycopy(words, slot(entry), larger, (int) (WIDTH * entry) & (length - 1), WIDTH);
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

  /** {@link FlagNames#NONE} unless the event changes a flag. */
  public int flag(long entry) {
    return (int) words[slot(entry)];
  }

  public int keyRoute(long entry) {
    return (int) (words[slot(entry)] >>> Integer.SIZE);
  }

  public int timeline(long entry) {
    return Heard.timeline(words[slot(entry) + 1]);
  }

  public long position(long entry) {
    return Heard.time(words[slot(entry) + 1]);
  }
}
