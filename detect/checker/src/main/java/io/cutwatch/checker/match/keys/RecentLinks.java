package io.cutwatch.checker.match.keys;

import static io.cutwatch.checker.scratch.Scratch.NULL;

import io.cutwatch.checker.scratch.Loader;
import io.cutwatch.checker.scratch.Saver;
import io.cutwatch.checker.scratch.Scratch;
import io.cutwatch.checker.scratch.Scratch.Arena;

/**
 * The latest links of a {@link ChainCover}, of all its keys, in a ring. A link pairs the start of a
 * hold with the end of the one before it in its chain. Links are numbered from 1.
 */
final class RecentLinks {
  /** The number of the link of the same key before it, or 0. */
  static final int PREVIOUS = 0;

  static final int START = 1;

  /** The hold's own deadline is no earlier, so only an end with no later one may go before it. */
  static final int LEAST_DEADLINE = 2;

  /** 0 if the hold begins its chain. */
  static final int END = 3;

  static final int END_DEADLINE = 4;
  private static final int WORDS = 5;

  private final Scratch scratch;
  private final int capacity;
  private long ring;
  private long last;

  RecentLinks(Scratch scratch, int capacity) {
    this.capacity = capacity;
    this.scratch = scratch;
  }

  long add(long previous, long start, long leastDeadline) {
    ring = ring == NULL ? scratch.allocate(Arena.INDEX, (long) WORDS * capacity) : ring;
    set(++last, PREVIOUS, previous);
    set(last, START, start);
    set(last, LEAST_DEADLINE, leastDeadline);
    return last;
  }

  boolean has(long link) {
    return link > 0 && link > last - capacity;
  }

  int slotOf(long link) {
    return (int) (link % capacity);
  }

  long get(long link, int word) {
    return scratch.get(ring + (long) WORDS * slotOf(link) + word);
  }

  void set(long link, int word, long value) {
    scratch.set(ring + (long) WORDS * slotOf(link) + word, value);
  }

  void save(Saver out) {
    out.put(ring).put(last);
  }

  void load(Loader in) {
    ring = in.nextLong();
    last = in.nextLong();
  }
}
