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
  private final Allocator allocator;
  private final Arena arena;
  private final int width;

  public Lists(Scratch scratch, Arena arena, int width) {
    this(scratch, scratch, arena, width);
  }

  public Lists(Scratch scratch, Allocator allocator, Arena arena, int width) {
    this.scratch = scratch;
    this.allocator = allocator;
    this.arena = arena;
    this.width = width;
  }

  public long create() {
    return allocator.allocate(arena, HEADER_WORDS);
  }

  public long size(long list) {
    return scratch.get(list);
  }

  /** Adds an entry with this first word, and returns its address. */
  public long append(long list, long first) {
    long index = size(list);
    if (Long.bitCount(index + 2) == 1) {
      long chunk = allocator.allocate(arena, 1 + (index + 2) * width);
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

  /** Appends so many entries of one word each. */
  public void appendAll(long list, long[] words, int count) {
    for (int done = 0; done < count; ) {
      long index = size(list);
      long entry = append(list, words[done]);
      int run = (int) Math.min(count - done, chunkEnd(index) - index);
      for (int i = 1; i < run; i++) {
        scratch.set(entry + i, words[done + i]);
      }
      scratch.set(list, index + run);
      done += run;
    }
  }

  /** Fills the array with entries of one word each, from this one on. */
  public void getAll(long list, long first, long[] into) {
    for (int done = 0; done < into.length; ) {
      long entry = entry(list, first + done);
      for (long end = Math.min(into.length, chunkEnd(first + done) - first); done < end; ) {
        into[done++] = scratch.get(entry++);
      }
    }
  }

  /**
   * Frees the pages that hold only entries before {@code to}. Those before {@code from} were freed
   * earlier. Chunks of less than a page share it, and so stay.
   */
  public void free(long list, long from, long to) {
    for (long index = from; index < to; index = chunkEnd(index)) {
      long capacity = Long.highestOneBit(index + 2);
      long words = 1 + capacity * width;
      if (words >= Scratch.PAGE_WORDS) {
        long entry = entry(list, index);
        long chunk = entry - 1 - (index + 2 - capacity) * width;
        long end =
            to < chunkEnd(index)
                ? entry + (to - index) * width
                : chunk + words + Scratch.PAGE_WORDS - 1;
        // The chunk's link may go too, since it leads only to freed entries.
        scratch.free(entry & -Scratch.PAGE_WORDS, end);
      }
    }
  }

  /** The index of the first entry after the chunk that has this one. */
  private static long chunkEnd(long index) {
    return 2 * Long.highestOneBit(index + 2) - 2;
  }

  /** How many entries have at most {@code bound} in a word that never falls along the list. */
  public long countAtMost(long list, int word, long bound) {
    return countAtMost(list, 0, word, bound);
  }

  /** The same for a list whose first entries have been freed. Those all count. */
  public long countAtMost(long list, long freed, int word, long bound) {
    return countWhile(list, freed, word, value -> value <= bound);
  }

  /** The length of the prefix whose word passes the test, found by galloping from the end. */
  public long countWhile(long list, int word, LongPredicate test) {
    return countWhile(list, 0, word, test);
  }

  private long countWhile(long list, long freed, int word, LongPredicate test) {
    return gallop(freed, size(list), index -> test.test(get(list, index, word)));
  }

  /** The first index that fails a test which, once failed, no later index passes; or the size. */
  public static long gallop(long first, long size, LongPredicate test) {
    long failing = size;
    long passing = first - 1;
    for (long stride = 1; failing - stride >= first; stride *= 2) {
      if (test.test(failing - stride)) {
        passing = failing - stride;
        break;
      }
      failing -= stride;
    }
    while (passing + 1 < failing) {
      long middle = (passing + failing) >>> 1;
      if (test.test(middle)) {
        passing = middle;
      } else {
        failing = middle;
      }
    }
    return failing;
  }
}
