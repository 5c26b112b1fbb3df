package io.cutwatch.checker.scratch;

import static io.cutwatch.checker.scratch.Scratch.NULL;

import io.cutwatch.checker.scratch.Scratch.Arena;
import java.util.function.LongPredicate;

/**
 * A table in scratch from well-mixed hashes to non-zero values. Slots follow the hash's top bits,
 * so rebuilding the table reads and writes its pages in order. Each addition moves a few entries on
 * from the table that was full, so no call takes longer as the table grows.
 *
 * <p>Where the values are addresses, entries can be removed. Their slots are used again, and a
 * rebuilt table is sized by the entries that are left.
 */
public final class HashIndex {
  private static final int FIRST_BITS = 4;

  /** A table of fewer slots shares its page, and so cannot be freed. */
  private static final int PAGE_BITS = Scratch.PAGE_SHIFT - 1;

  /** Enough to have emptied the last table long before the next is full. */
  private static final int SLOTS_MOVED_PER_ADDITION = 16;

  private static final long TOMBSTONE = 1;

  private final Scratch scratch;
  private int bits;
  private long table;
  private long size;

  /** Slots of the table that are not empty, those of removed entries included. */
  private long used;

  /** Values from {@link #TOMBSTONE} up to this one have been removed. */
  private long removedBelow;

  /** The table that was full, or NULL once its entries have all been moved. */
  private long old;

  private int oldBits;
  private long oldSlotsMoved;

  public HashIndex(Scratch scratch) {
    this.scratch = scratch;
  }

  /** The value under this hash that passes the test, or {@link Scratch#NULL}. */
  public long find(long hash, LongPredicate test) {
    long value = size == 0 ? NULL : scratch.get(seek(table, bits, hash, test));
    return value == NULL && old != NULL ? scratch.get(seek(old, oldBits, hash, test)) : value;
  }

  /** The address of that value, or else of an empty slot's. */
  private long seek(long in, int inBits, long hash, LongPredicate test) {
    for (long slot = home(hash, inBits); ; slot = after(slot, inBits)) {
      long value = scratch.get(in + 2 * slot + 1);
      if (value == NULL
          || (scratch.get(in + 2 * slot) == hash && !isRemoved(value) && test.test(value))) {
        return in + 2 * slot + 1;
      }
    }
  }

  private boolean isRemoved(long value) {
    return value >= TOMBSTONE && value < removedBelow;
  }

  /** Loads the first slot that {@link #find} would try. The result means nothing. */
  long peekFirstSlot(long hash) {
    return scratch.peek(table + 2 * home(hash, Math.max(FIRST_BITS, bits)));
  }

  /** What {@link #find} most likely gives, or NULL. It reads no page from disk. */
  long peek(long hash) {
    for (long slot = home(hash, bits); size > 0; slot = after(slot, bits)) {
      long value = scratch.peek(table + 2 * slot + 1);
      if (value == NULL || (scratch.peek(table + 2 * slot) == hash && !isRemoved(value))) {
        return value;
      }
    }
    return NULL;
  }

  public void add(long hash, long value) {
    if (4 * (used + 1) > 3L << bits) {
      rebuild();
    }
    size++;
    place(hash, value);
    if (old != NULL) {
      moveSome();
    }
  }

  /** Removes an entry that is in the table. */
  public void remove(long hash, long address) {
    removedBelow = Math.max(removedBelow, TOMBSTONE + 1);
    size--;
    bury(seek(table, bits, hash, value -> value == address));
    if (old != NULL) {
      bury(seek(old, oldBits, hash, value -> value == address));
    }
  }

  private void bury(long valueAddress) {
    if (scratch.get(valueAddress) != NULL) {
      scratch.set(valueAddress, TOMBSTONE);
    }
  }

  /** Removes the entry with the lowest address, which is this one, and visits no slot for that. */
  public void removeLowest(long address) {
    removedBelow = address + 1;
    size--;
  }

  public void save(Saver out) {
    out.put(bits).put(table).put(size).put(used).put(removedBelow);
    out.put(old).put(oldBits).put(oldSlotsMoved);
  }

  public void load(Loader in) {
    bits = in.nextInt();
    table = in.nextLong();
    size = in.nextLong();
    used = in.nextLong();
    removedBelow = in.nextLong();
    old = in.nextLong();
    oldBits = in.nextInt();
    oldSlotsMoved = in.nextLong();
  }

  /** The new table is at most half full, before the additions that fill it. */
  private void rebuild() {
    old = table;
    oldBits = bits;
    oldSlotsMoved = 0;
    if (bits < PAGE_BITS || 2 * size > 1L << bits) {
      bits = Math.max(FIRST_BITS, bits + 1);
    } else if (bits > PAGE_BITS && 8 * size < 1L << bits) {
      bits--;
    }
    table = scratch.allocate(Arena.INDEX, 2L << bits);
    used = 0;
  }

  private void moveSome() {
    for (int left = SLOTS_MOVED_PER_ADDITION; left > 0; left--, oldSlotsMoved++) {
      long value = scratch.get(old + 2 * oldSlotsMoved + 1);
      if (value != NULL && !isRemoved(value)) {
        place(scratch.get(old + 2 * oldSlotsMoved), value);
      }
    }
    if (oldSlotsMoved == 1L << oldBits) {
      scratch.free(old, old + 2 * oldSlotsMoved);
      old = NULL;
    }
  }

  private void place(long hash, long value) {
    long slot = home(hash, bits);
    long there = scratch.get(table + 2 * slot + 1);
    while (there != NULL && !isRemoved(there)) {
      slot = after(slot, bits);
      there = scratch.get(table + 2 * slot + 1);
    }
    used += there == NULL ? 1 : 0;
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
