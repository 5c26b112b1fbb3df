package io.cutwatch.trace;

import io.cutwatch.model.BadInputException;

/**
 * Numbers the ids of a trace's messages. It holds no object for each, because with millions of them
 * those took most of the memory, and the collector a sixth of the time.
 */
final class Messages {
  static final int UNKNOWN = -1;

  private static final int MAX_MESSAGES = 500_000_000;
  private static final int CHARS_PER_WORD = Long.SIZE / Character.SIZE;

  /** For each message: its line and the length of its id, then the id. */
  private final Column words = new Column();

  private final Column starts = new Column();

  /** Open addressing. The high half of a slot is the id's hash, and the low its number plus 1. */
  private long[] slots = new long[1024];

  int size() {
    return (int) starts.size();
  }

  /** The number of the message, or {@link #UNKNOWN}. */
  int find(String id) {
    int hash = hash(id);
    for (int at = hash; ; at++) {
      long slot = slots[at & (slots.length - 1)];
      int number = (int) slot - 1;
      if (slot == 0 || ((int) (slot >>> Integer.SIZE) == hash && hasId(number, id))) {
        return number;
      }
    }
  }

  /** Adds a message that is not known, and returns its number. */
  int add(String id, int line) {
    if (size() == MAX_MESSAGES) {
      throw new BadInputException("a trace has at most " + MAX_MESSAGES + " messages");
    }
    if (size() >= slots.length / 2) {
      long[] old = slots;
      slots = new long[2 * old.length];
      for (long slot : old) {
        if (slot != 0) {
          place(slot);
        }
      }
    }
    starts.add(words.size());
    words.add(line, id.length());
    for (int from = 0; from < id.length(); from += CHARS_PER_WORD) {
      words.add(word(id, from));
    }
    place((long) hash(id) << Integer.SIZE | size());
    return size() - 1;
  }

  /** The line that sends it. */
  int line(int number) {
    return words.high(starts.get(number));
  }

  private void place(long slot) {
    int at = (int) (slot >>> Integer.SIZE);
    while (slots[at & (slots.length - 1)] != 0) {
      at++;
    }
    slots[at & (slots.length - 1)] = slot;
  }

  private boolean hasId(int number, String id) {
    long at = starts.get(number);
    boolean same = words.low(at) == id.length();
    for (int from = 0; same && from < id.length(); from += CHARS_PER_WORD) {
      same = words.get(++at) == word(id, from);
    }
    return same;
  }

  private static long word(String id, int from) {
    long word = 0;
    for (int i = from; i < Math.min(id.length(), from + CHARS_PER_WORD); i++) {
      word = word << Character.SIZE | id.charAt(i);
    }
    return word;
  }

  /** Ids such as "a1-b2" are too alike for {@link String#hashCode}. */
  private static int hash(String id) {
    long hash = 0;
    for (int i = 0; i < id.length(); i++) {
      hash = (hash ^ hash >>> 29 ^ id.charAt(i)) * 0x9E3779B97F4A7C15L;
    }
    return (int) (hash >>> Integer.SIZE);
  }
}
