package io.cutwatch.checker.scratch;

import io.cutwatch.checker.scratch.Scratch.Arena;
import java.util.function.LongPredicate;

/**
 * Append-only lists of fixed-width entries in scratch. A list is named by the address of its
 * header. Entries never move, and the newest are the quickest to reach.
 *
 * <pre>
 * header:   size, newest chunk
 * chunk k:  chunk k - 1, then 2^(k+1) entries
 * </pre>
 */
public final class Lists {
  public static final int HEADER_WORDS = 2;

  private final Scratch scratch;
  private final Arena arena;
  private final int width;

  public Lists(Scratch scratch, Arena arena, int width) {
    this.scratch = scratch;
    this.arena = arena;
    this.width = width;
  }

  public long create() {
    return scratch.allocate(arena, HEADER_WORDS);
  }

  public long size(long list) {
    return scratch.get(list);
  }

  /** Adds an entry with this first word, and returns its address. */
  public long append(long list, long first) {
    long index = size(list);
    if (Long.bitCount(index + 2) == 1) {
      long chunk = scratch.allocate(arena, 1 + (index + 2) * width);
      scratch.set(chunk, scratch.get(list + 1));
      scratch.set(list + 1, chunk);
    }
    scratch.set(list, index + 1);
    long entry = entry(list, index);
    scratch.set(entry, first);
    return entry;
  }

  public long entry(long list, long index) {
    long chunk = scratch.get(list + 1);
    long capacity = Long.highestOneBit(size(list) + 1);
    for (; capacity > index + 2; capacity >>= 1) {
      chunk = scratch.get(chunk);
    }
    return chunk + 1 + (index + 2 - capacity) * width;
  }

  public long get(long list, long index, int word) {
    return scratch.get(entry(list, index) + word);
  }

  /** How many entries have at most {@code bound} in a word that never falls along the list. */
  public long countAtMost(long list, int word, long bound) {
    return countWhile(list, word, value -> value <= bound);
  }

  /** The length of the prefix whose word passes the test, found by galloping from the end. */
  public long countWhile(long list, int word, LongPredicate test) {
    long failing = size(list);
    long passing = -1;
    for (long stride = 1; failing - stride >= 0; stride *= 2) {
      if (test.test(get(list, failing - stride, word))) {
        passing = failing - stride;
        break;
      }
      failing -= stride;
    }
    while (passing + 1 < failing) {
      long middle = (passing + failing) >>> 1;
      if (test.test(get(list, middle, word))) {
        passing = middle;
      } else {
        failing = middle;
      }
    }
    return failing;
  }
}
