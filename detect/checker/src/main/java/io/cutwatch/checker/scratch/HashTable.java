package io.cutwatch.checker.scratch;

import static io.cutwatch.checker.scratch.Scratch.NULL;

import io.cutwatch.checker.scratch.Scratch.Arena;
import java.util.Arrays;
import java.util.function.LongPredicate;

/**
 * One size of a {@link HashIndex}: slots of a hash and a value, in the order of the hash's top
 * bits.
 *
 * <p>A large table is mostly on disk, where each new hash would cost a page read and a page
 * written. So each <em>section</em> of its slots has two more pages, which are used often enough to
 * stay in memory. A Bloom filter tells most new hashes from old ones, and an <em>inbox</em>
 * collects new entries until there are several for each page of the section. See
 * journal/waiting-keys.md.
 */
final class HashTable {
  /** A table of fewer slots shares its page, and so cannot be freed. */
  static final int PAGE_BITS = Scratch.PAGE_SHIFT - 1;

  /** That is 32 MiB. */
  private static final int LARGE_BITS = 21;

  private static final int SECTION_BITS = PAGE_BITS + 5;
  private static final int INBOX_SLOTS = 1 << PAGE_BITS;

  /** An inbox is emptied when a new entry would lie further from its home, at about 80% full. */
  private static final int MAX_INBOX_PROBES = 48;

  private static final long UNDECIDED = -1;

  final int bits;
  final long address;
  private final Scratch scratch;
  private final LongPredicate isRemoved;

  HashTable(Scratch scratch, int bits, long address, LongPredicate isRemoved) {
    this.scratch = scratch;
    this.bits = bits;
    this.address = address;
    this.isRemoved = isRemoved;
  }

  static HashTable allocate(Scratch scratch, int bits, LongPredicate isRemoved) {
    return new HashTable(scratch, bits, scratch.allocate(Arena.INDEX, words(bits)), isRemoved);
  }

  private static long words(int bits) {
    return (2L << bits) + (bits < LARGE_BITS ? 0 : 2 * pageForEachSection(bits));
  }

  private static long pageForEachSection(int bits) {
    return (long) Scratch.PAGE_WORDS << (bits - SECTION_BITS);
  }

  void free() {
    scratch.free(address, address + words(bits));
  }

  private boolean isLarge() {
    return bits >= LARGE_BITS;
  }

  /** The address of the value under this hash that passes the test, or NULL. */
  long seek(long hash, LongPredicate test) {
    if (isLarge()) {
      if ((scratch.get(filterWord(hash)) & filterBits(hash)) != filterBits(hash)) {
        return NULL;
      }
      long found = probe(inbox(hash), PAGE_BITS, homeInInbox(hash), hash, test);
      if (found != NULL) {
        return found;
      }
    }
    return probe(address, bits, home(hash), hash, test);
  }

  private long probe(long slots, int slotBits, long home, long hash, LongPredicate test) {
    for (long slot = home; slot < home + (1L << slotBits); slot++) {
      long at = slotAt(slots, slotBits, slot);
      long value = scratch.get(at + 1);
      if (value == NULL) {
        break;
      }
      if (scratch.get(at) == hash && !isRemoved.test(value) && test.test(value)) {
        return at + 1;
      }
    }
    return NULL;
  }

  /** As {@link HashIndex#peekAll}. It also loads what {@link #add} would write. */
  void peekAll(long[] hashes, int count, long[] places, long[] words) {
    if (isLarge()) {
      peekInInboxes(hashes, count, places, words);
    } else {
      Arrays.fill(words, 0, count, UNDECIDED);
    }
    int undecided = 0;
    for (int i = 0; i < count; i++) {
      places[undecided] = address + 2 * home(hashes[i]);
      undecided += words[i] == UNDECIDED ? 1 : 0;
    }
    scratch.gather(places, 0, places, undecided);
    for (int i = 0; i < count; i++) {
      hashes[i] =
          words[i] == UNDECIDED ? peek(address, bits, home(hashes[i]), hashes[i]) : words[i];
    }
  }

  /** Leaves {@link #UNDECIDED} only the hashes that pass the filter, and are in no inbox. */
  private void peekInInboxes(long[] hashes, int count, long[] places, long[] values) {
    for (int i = 0; i < count; i++) {
      places[i] = inbox(hashes[i]) + 2 * homeInInbox(hashes[i]);
      values[i] = filterWord(hashes[i]);
    }
    scratch.gather(places, 0, places, count);
    scratch.gather(values, 0, values, count);
    for (int i = 0; i < count; i++) {
      long hash = hashes[i];
      if ((values[i] & filterBits(hash)) == filterBits(hash)) {
        long value = peek(inbox(hash), PAGE_BITS, homeInInbox(hash), hash);
        values[i] = value == NULL ? UNDECIDED : value;
      } else {
        values[i] = NULL;
      }
    }
  }

  private long peek(long slots, int slotBits, long home, long hash) {
    for (long slot = home; slot < home + (1L << slotBits); slot++) {
      long at = slotAt(slots, slotBits, slot);
      long value = scratch.peek(at + 1);
      if (value == NULL || (scratch.peek(at) == hash && !isRemoved.test(value))) {
        return value;
      }
    }
    return NULL;
  }

  /** Returns whether that makes it fuller. A filter forgets nothing, so a large table always is. */
  boolean add(long hash, long value) {
    if (!isLarge()) {
      return place(hash, value);
    }
    addToFilter(hash);
    long inbox = inbox(hash);
    long home = homeInInbox(hash);
    long slot = home;
    while (scratch.get(slotAt(inbox, PAGE_BITS, slot) + 1) != NULL) {
      if (++slot == home + MAX_INBOX_PROBES) {
        empty(inbox);
        slot = home;
      }
    }
    put(slotAt(inbox, PAGE_BITS, slot), hash, value);
    return true;
  }

  private void empty(long inbox) {
    copy(inbox, INBOX_SLOTS, this);
    for (int slot = 0; slot < INBOX_SLOTS; slot++) {
      scratch.set(inbox + 2L * slot + 1, NULL);
    }
  }

  /**
   * Copies the entries of some slots of one section, and with its first slot those of its inbox.
   * Returns how much fuller the other table is.
   */
  long copyTo(HashTable other, long firstSlot, int slots) {
    long added = copy(address + 2 * firstSlot, slots, other);
    if (isLarge() && firstSlot % (1 << SECTION_BITS) == 0) {
      added += copy(inboxOfSlot(firstSlot), INBOX_SLOTS, other);
    }
    return added;
  }

  private long copy(long from, int slots, HashTable to) {
    long added = 0;
    for (long at = from; at < from + 2L * slots; at += 2) {
      long value = scratch.get(at + 1);
      if (value != NULL && !isRemoved.test(value) && to.place(scratch.get(at), value)) {
        added++;
      }
    }
    return added;
  }

  /** As {@link #add}, straight into the slots. */
  private boolean place(long hash, long value) {
    long slot = home(hash);
    long there = scratch.get(slotAt(address, bits, slot) + 1);
    while (there != NULL && !isRemoved.test(there)) {
      there = scratch.get(slotAt(address, bits, ++slot) + 1);
    }
    put(slotAt(address, bits, slot), hash, value);
    if (isLarge()) {
      addToFilter(hash);
    }
    return there == NULL || isLarge();
  }

  private void put(long at, long hash, long value) {
    scratch.set(at, hash);
    scratch.set(at + 1, value);
  }

  private void addToFilter(long hash) {
    scratch.set(filterWord(hash), scratch.get(filterWord(hash)) | filterBits(hash));
  }

  private static long slotAt(long slots, int slotBits, long slot) {
    return slots + 2 * (slot & ((1L << slotBits) - 1));
  }

  private long home(long hash) {
    return hash >>> (Long.SIZE - bits);
  }

  private long filterWord(long hash) {
    return address + (2L << bits) + (home(hash) >>> (SECTION_BITS - Scratch.PAGE_SHIFT));
  }

  /** A shift takes the lowest six bits of its distance. The hash's lowest may choose the share. */
  private static long filterBits(long hash) {
    return 1L << (hash >>> 8) | 1L << (hash >>> 14) | 1L << (hash >>> 20) | 1L << (hash >>> 26);
  }

  private long inbox(long hash) {
    return inboxOfSlot(home(hash));
  }

  private long inboxOfSlot(long slot) {
    long first = address + (2L << bits) + pageForEachSection(bits);
    return first + (slot >>> SECTION_BITS << Scratch.PAGE_SHIFT);
  }

  private long homeInInbox(long hash) {
    return (home(hash) >>> (SECTION_BITS - PAGE_BITS)) % INBOX_SLOTS;
  }
}
