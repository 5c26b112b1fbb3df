package io.cutwatch.checker.match.families;

import io.cutwatch.checker.scratch.Allocator;
import io.cutwatch.checker.scratch.Lists;
import io.cutwatch.checker.scratch.Scratch;
import io.cutwatch.checker.scratch.Scratch.Arena;

/**
 * Append-only lists whose newest entries lie in their headers. Plain {@link Lists} would each keep
 * a page of their own in memory. Older entries move, a pair at a time, to pages that all lists fill
 * in order. So an entry's address holds only until the next append.
 *
 * <pre>
 * header:  size, the list of its pairs' addresses, a ring of entries
 * </pre>
 */
final class TailedLists {
  private static final int PAIR = 2;
  private static final int RING = 2 * PAIR;
  private static final int PAIRS = 1;
  private static final int TAIL = PAIRS + Lists.HEADER_WORDS;

  private final Scratch scratch;
  private final Allocator space;
  private final Lists pairs;
  private final int width;

  TailedLists(Scratch scratch, Allocator space, int width) {
    this.scratch = scratch;
    this.space = space;
    this.width = width;
    pairs = new Lists(scratch, space, Arena.TRACKS, 1);
  }

  int headerWords() {
    return TAIL + RING * width;
  }

  long size(long list) {
    return scratch.get(list);
  }

  long entry(long list, long index) {
    return index - index % PAIR + RING >= size(list)
        ? inRing(list, index)
        : pairs.get(list + PAIRS, index / PAIR, 0) + index % PAIR * width;
  }

  /** For a prefetch: the likely address of the last entry. */
  long peekLast(long list) {
    return inRing(list, scratch.peek(list) - 1);
  }

  private long inRing(long list, long index) {
    return list + TAIL + (index & (RING - 1)) * width;
  }

  /** Adds an entry with this first word and zeros, and returns its address. */
  long append(long list, long first) {
    long index = size(list);
    long entry = inRing(list, index);
    if (index >= RING && index % PAIR == 0) {
      long pair = space.allocate(Arena.TURNS, (long) PAIR * width);
      for (int word = 0; word < PAIR * width; word++) {
        scratch.set(pair + word, scratch.get(entry + word));
        scratch.set(entry + word, 0);
      }
      pairs.append(list + PAIRS, pair);
    }
    scratch.set(list, index + 1);
    scratch.set(entry, first);
    return entry;
  }
}
