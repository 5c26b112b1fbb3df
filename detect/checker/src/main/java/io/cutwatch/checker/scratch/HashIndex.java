package io.cutwatch.checker.scratch;

import static io.cutwatch.checker.scratch.Scratch.NULL;

import java.util.Arrays;
import java.util.function.LongPredicate;
import org.jspecify.annotations.Nullable;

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

  /** Enough to have emptied the last table long before the next is full. */
  private static final int SLOTS_MOVED_PER_ADDITION = 16;

  private static final long TOMBSTONE = 1;

  private final Scratch scratch;

  /** Null until the first addition. */
  private @Nullable HashTable table;

  private long size;

  /** How full the table is, removed entries included. */
  private long used;

  /** Values from {@link #TOMBSTONE} up to this one have been removed. */
  private long removedBelow;

  /** The table that was full, until its entries have all been moved. */
  private @Nullable HashTable old;

  private long oldSlotsMoved;

  public HashIndex(Scratch scratch) {
    this.scratch = scratch;
  }

  /** The value under this hash that passes the test, or {@link Scratch#NULL}. */
  public long find(long hash, LongPredicate test) {
    long at = size == 0 ? NULL : seek(table, hash, test);
    at = at == NULL ? seek(old, hash, test) : at;
    return at == NULL ? NULL : scratch.get(at);
  }

  private static long seek(@Nullable HashTable in, long hash, LongPredicate test) {
    return in == null ? NULL : in.seek(hash, test);
  }

  boolean isRemoved(long value) {
    return value >= TOMBSTONE && value < removedBelow;
  }

  /** No lower value from 0 up is in the table. */
  long leastPresent() {
    return Math.max(TOMBSTONE, removedBelow);
  }

  /**
   * Replaces so many hashes by what {@link #find} most likely gives, or by NULL. It reads no page
   * from disk. The other two arrays are for its own use.
   */
  void peekAll(long[] hashes, int count, long[] addresses, int[] places) {
    if (old != null) {
      old.loadAhead(hashes, count, addresses, places);
    }
    if (table == null) {
      Arrays.fill(hashes, 0, count, NULL);
    } else {
      table.loadAhead(hashes, count, addresses, places);
      table.peekAll(hashes, count, places);
    }
  }

  public void add(long hash, long value) {
    if (table == null || 4 * (used + 1) > 3L << table.bits) {
      old = table;
      oldSlotsMoved = 0;
      table = HashTable.allocate(scratch, old == null ? FIRST_BITS : bitsAfter(old.bits), this);
      used = 0;
    }
    size++;
    used += table.add(hash, value) ? 1 : 0;
    if (old != null) {
      moveSome(old, table);
    }
  }

  /** The new table is at most half full, before the additions that fill it. */
  private int bitsAfter(int bits) {
    if (bits < HashTable.PAGE_BITS || 2 * size > 1L << bits) {
      return bits + 1;
    }
    return bits > HashTable.PAGE_BITS && 8 * size < 1L << bits ? bits - 1 : bits;
  }

  private void moveSome(HashTable from, HashTable to) {
    used += from.copyTo(to, oldSlotsMoved, SLOTS_MOVED_PER_ADDITION);
    oldSlotsMoved += SLOTS_MOVED_PER_ADDITION;
    if (oldSlotsMoved == 1L << from.bits) {
      from.free();
      old = null;
    }
  }

  /** Removes an entry that is in the table. */
  public void remove(long hash, long address) {
    removedBelow = Math.max(removedBelow, TOMBSTONE + 1);
    size--;
    bury(seek(table, hash, value -> value == address));
    bury(seek(old, hash, value -> value == address));
  }

  private void bury(long valueAddress) {
    if (valueAddress != NULL) {
      scratch.set(valueAddress, TOMBSTONE);
    }
  }

  /** Removes the entry with the lowest address, which is this one, and visits no slot for that. */
  public void removeLowest(long address) {
    removedBelow = address + 1;
    size--;
  }

  public void save(Saver out) {
    HashTable.save(table, out.put(size).put(used).put(removedBelow).put(oldSlotsMoved));
    HashTable.save(old, out);
  }

  public void load(Loader in) {
    size = in.nextLong();
    used = in.nextLong();
    removedBelow = in.nextLong();
    oldSlotsMoved = in.nextLong();
    table = HashTable.load(in, scratch, this);
    old = HashTable.load(in, scratch, this);
  }
}
