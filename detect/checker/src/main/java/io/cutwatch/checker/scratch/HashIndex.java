package io.cutwatch.checker.scratch;

import static io.cutwatch.checker.scratch.Scratch.NULL;

import io.cutwatch.checker.scratch.Scratch.Arena;
import java.util.function.LongPredicate;

/**
 * A table in scratch from well-mixed hashes to non-zero values. Slots follow the hash's top bits,
 * so growing the table reads and writes its pages in order. Each addition moves a few entries on
 * from the table that was outgrown, so no call takes longer as the table grows.
 */
public final class HashIndex {
  private static final int FIRST_BITS = 4;

  /** Enough to have emptied the last table long before the next is outgrown. */
  private static final int SLOTS_MOVED_PER_ADDITION = 16;

  private final Scratch scratch;
  private int bits;
  private long table;
  private long size;

  /** The table of half the size, or NULL once all its pages have been released. */
  private long old;

  private long oldWordsMoved;
  private long oldWordsReleased;

  public HashIndex(Scratch scratch) {
    this.scratch = scratch;
  }

  /** The value under this hash that passes the test, or {@link Scratch#NULL}. */
  public long find(long hash, LongPredicate test) {
    long value = size == 0 ? NULL : find(table, bits, hash, test);
    return value == NULL && isMoving() ? find(old, bits - 1, hash, test) : value;
  }

  private long find(long in, int inBits, long hash, LongPredicate test) {
    for (long slot = home(hash, inBits); ; slot = after(slot, inBits)) {
      long value = scratch.get(in + 2 * slot + 1);
      if (value == NULL || (scratch.get(in + 2 * slot) == hash && test.test(value))) {
        return value;
      }
    }
  }

  /** The address of the first value that {@link #find} would look at, for a {@link Prefetch}. */
  public long firstTried(long hash) {
    return size == 0 ? NULL : table + 2 * home(hash, bits) + 1;
  }

  public void add(long hash, long value) {
    if (4 * ++size > 3L << bits) {
      grow();
    }
    place(hash, value);
    if (isMoving()) {
      moveSome();
    } else if (old != NULL) {
      releaseSome();
    }
  }

  public void save(Saver out) {
    out.put(bits).put(table).put(size).put(old).put(oldWordsMoved).put(oldWordsReleased);
  }

  public void load(Loader in) {
    bits = in.nextInt();
    table = in.nextLong();
    size = in.nextLong();
    old = in.nextLong();
    oldWordsMoved = in.nextLong();
    oldWordsReleased = in.nextLong();
  }

  private void grow() {
    old = table;
    oldWordsMoved = 0;
    oldWordsReleased = 0;
    bits = Math.max(FIRST_BITS, bits + 1);
    table = scratch.allocate(Arena.GROUPS, 2L << bits);
  }

  private long oldWords() {
    return 1L << bits;
  }

  private boolean isMoving() {
    return old != NULL && oldWordsMoved < oldWords();
  }

  private void moveSome() {
    for (int left = SLOTS_MOVED_PER_ADDITION; left > 0; left--, oldWordsMoved += 2) {
      long value = scratch.get(old + oldWordsMoved + 1);
      if (value != NULL) {
        place(scratch.get(old + oldWordsMoved), value);
      }
    }
  }

  /** A table smaller than a page shares it, so that page stays. */
  private void releaseSome() {
    if (oldWordsReleased + Scratch.PAGE_WORDS > oldWords()) {
      old = NULL;
    } else if (scratch.release(old + oldWordsReleased)) {
      oldWordsReleased += Scratch.PAGE_WORDS;
    }
  }

  private void place(long hash, long value) {
    long slot = home(hash, bits);
    while (scratch.get(table + 2 * slot + 1) != NULL) {
      slot = after(slot, bits);
    }
    scratch.set(table + 2 * slot, hash);
    scratch.set(table + 2 * slot + 1, value);
  }

  private static long home(long hash, int bits) {
    return hash >>> (Long.SIZE - bits);
  }

  private static long after(long slot, int bits) {
    return (slot + 1) & ((1L << bits) - 1);
  }
}
