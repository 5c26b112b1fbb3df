package io.cutwatch.checker.scratch;

import static io.cutwatch.checker.scratch.Scratch.NULL;

import io.cutwatch.checker.scratch.Scratch.Arena;
import java.util.function.LongPredicate;

/**
 * A table in scratch from well-mixed hashes to non-zero values. Slots follow the hash's top bits,
 * so growing the table reads and writes its pages in order.
 */
public final class HashIndex {
  private static final int FIRST_BITS = 4;

  private final Scratch scratch;
  private int bits;
  private long table;
  private long size;

  public HashIndex(Scratch scratch) {
    this.scratch = scratch;
  }

  /** The value under this hash that passes the test, or {@link Scratch#NULL}. */
  public long find(long hash, LongPredicate test) {
    if (size == 0) {
      return NULL;
    }
    for (long slot = home(hash); ; slot = after(slot)) {
      long value = scratch.get(table + 2 * slot + 1);
      if (value == NULL || (scratch.get(table + 2 * slot) == hash && test.test(value))) {
        return value;
      }
    }
  }

  /** The address of the first value that {@link #find} would look at, for a {@link Prefetch}. */
  public long firstTried(long hash) {
    return size == 0 ? NULL : table + 2 * home(hash) + 1;
  }

  public void add(long hash, long value) {
    if (4 * ++size > 3L << bits) {
      grow();
    }
    place(hash, value);
  }

  public void save(Saver out) {
    out.put(bits).put(table).put(size);
  }

  public void load(Loader in) {
    bits = in.nextInt();
    table = in.nextLong();
    size = in.nextLong();
  }

  private void grow() {
    long old = table;
    long oldEnd = old == NULL ? NULL : old + (2L << bits);
    bits = Math.max(FIRST_BITS, bits + 1);
    table = scratch.allocate(Arena.GROUPS, 2L << bits);
    for (long entry = old; entry < oldEnd; entry += 2) {
      long value = scratch.get(entry + 1);
      if (value != NULL) {
        place(scratch.get(entry), value);
      }
    }
    scratch.release(old, oldEnd - old);
  }

  private void place(long hash, long value) {
    long slot = home(hash);
    while (scratch.get(table + 2 * slot + 1) != NULL) {
      slot = after(slot);
    }
    scratch.set(table + 2 * slot, hash);
    scratch.set(table + 2 * slot + 1, value);
  }

  private long home(long hash) {
    return hash >>> (Long.SIZE - bits);
  }

  private long after(long slot) {
    return (slot + 1) & ((1L << bits) - 1);
  }
}
