package io.cutwatch.checker.scratch;

import static io.cutwatch.checker.scratch.Scratch.NULL;

import io.cutwatch.checker.scratch.Scratch.Arena;
import java.util.function.LongPredicate;
import org.jspecify.annotations.Nullable;

/**
 * One size of a {@link HashIndex}: slots of a hash and a value, in the order of the hash's top
 * bits.
 *
 * <p>A table that outgrows its cache is mostly on disk, where each new hash would cost a page read
 * and a page written. So each <em>section</em> of its slots has two more pages, which are used
 * often enough to stay in memory. A Bloom filter tells most new hashes from old ones, and an
 * <em>inbox</em> collects new entries until there are several for each page of the section. See
 * journal/waiting-keys.md.
 */
final class HashTable {
  /** A table of fewer slots shares its page, and so cannot be freed. */
  static final int PAGE_BITS = Scratch.PAGE_SHIFT - 1;

  /** That is 1 MiB. */
  private static final int LEAST_BITS_WITH_SECTIONS = 16;

  // A section has 8 to 32 pages. Shorter ones fetch fewer pages, and keep more in memory.
  private static final int LEAST_SECTION_BITS = PAGE_BITS + 3;
  private static final int MOST_SECTION_BITS = PAGE_BITS + 5;
  private static final int NO_SECTIONS = 0;

  private static final int INBOX_SLOTS = 1 << PAGE_BITS;

  /** An inbox is emptied when a new entry would lie further from its home, at about 80% full. */
  private static final int MAX_INBOX_PROBES = 48;

  /** Any would do. */
  private static final long NO_HASH = 1;

  final int bits;
  private final int sectionBits;
  private final long address;
  private final Scratch scratch;
  private final HashIndex owner;
  private long seen;
  private @Nullable Prefetch emptied;

  private HashTable(Scratch scratch, int bits, int sectionBits, long address, HashIndex owner) {
    this.scratch = scratch;
    this.bits = bits;
    this.sectionBits = sectionBits;
    this.address = address;
    this.owner = owner;
  }

  static HashTable allocate(Scratch scratch, int bits, HashIndex owner) {
    int sectionBits = sectionBitsFor(bits, scratch.wordsThatFit());
    long address = scratch.allocate(Arena.INDEX, words(bits, sectionBits));
    return new HashTable(scratch, bits, sectionBits, address, owner);
  }

  /** The cache has other tables too, and the records that their values lead to. */
  private static int sectionBitsFor(int bits, long cacheWords) {
    if (2L << bits <= cacheWords / 2 || bits < LEAST_BITS_WITH_SECTIONS) {
      return NO_SECTIONS;
    }
    for (int each = LEAST_SECTION_BITS; each < MOST_SECTION_BITS; each++) {
      if (2 * pageForEachSection(bits, each) <= cacheWords / 4) {
        return each;
      }
    }
    // With no room for the filters, they would only be further pages to fetch.
    return pageForEachSection(bits, MOST_SECTION_BITS) <= cacheWords
        ? MOST_SECTION_BITS
        : NO_SECTIONS;
  }

  private static long words(int bits, int sectionBits) {
    return (2L << bits)
        + (sectionBits == NO_SECTIONS ? 0 : 2 * pageForEachSection(bits, sectionBits));
  }

  private static long pageForEachSection(int bits, int sectionBits) {
    return (long) Scratch.PAGE_WORDS << (bits - sectionBits);
  }

  void free() {
    scratch.free(address, address + words(bits, sectionBits));
  }

  static void save(@Nullable HashTable table, Saver out) {
    out.put(table == null ? NULL : table.address);
    if (table != null) {
      out.put(table.bits).put(table.sectionBits);
    }
  }

  static @Nullable HashTable load(Loader in, Scratch scratch, HashIndex owner) {
    long address = in.nextLong();
    return address == NULL
        ? null
        : new HashTable(scratch, in.nextInt(), in.nextInt(), address, owner);
  }

  private boolean hasSections() {
    return sectionBits != NO_SECTIONS;
  }

  /** The address of the value under this hash that passes the test, or NULL. */
  long seek(long hash, LongPredicate test) {
    if (hasSections()) {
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
    for (long slot = home, end = home + (1L << slotBits); ; slot++) {
      slot = scan(slots, slotBits, slot, end, hash, 1);
      long at = slotAt(slots, slotBits, slot) + 1;
      if (slot == end || seen == NULL) {
        return NULL;
      }
      if (!owner.isRemoved(seen) && test.test(seen)) {
        return at;
      }
    }
  }

  /**
   * The first slot that has the hash, or a value from 0 to just below the limit; or else the end.
   * Its value is then {@link #seen}.
   */
  private long scan(long slots, int slotBits, long from, long end, long hash, long limit) {
    for (long slot = from; slot < end; ) {
      int place = scratch.placeOf(slotAt(slots, slotBits, slot));
      long[] words = scratch.slab(place);
      int inPage = 1 << Math.min(slotBits, PAGE_BITS);
      long stop = Math.min(end, (slot | (inPage - 1)) + 1);
      for (int at = place & (PageCache.SLAB_WORDS - 1); slot < stop; slot++, at += 2) {
        long value = words[at + 1];
        if (words[at] == hash || (value >= 0 && value < limit)) {
          seen = value;
          return slot;
        }
      }
    }
    return end;
  }

  /** Loads what {@link #seek} and {@link #add} will need, and leaves the places of the slots. */
  void loadAhead(long[] hashes, int count, long[] addresses, int[] places) {
    if (hasSections()) {
      for (int i = 0; i < count; i++) {
        addresses[i] = inbox(hashes[i]) + 2 * homeInInbox(hashes[i]);
      }
      scratch.locate(addresses, places, count);
      scratch.touch(places, 0, count);
      for (int i = 0; i < count; i++) {
        addresses[i] = filterWord(hashes[i]);
      }
      scratch.locate(addresses, places, count);
      scratch.touch(places, 0, count);
    }
    for (int i = 0; i < count; i++) {
      boolean mayHave =
          !hasSections() || (~scratch.near(places[i], 0) & filterBits(hashes[i])) == 0;
      addresses[i] = mayHave ? address + 2 * home(hashes[i]) : Scratch.ABSENT;
    }
    scratch.locate(addresses, places, count);
    scratch.touch(places, 0, count);
  }

  /** After {@link #loadAhead}. It looks in no inbox, and no further than a slot's page. */
  void peekAll(long[] hashes, int count, int[] places) {
    int most = 2 << Math.min(bits, PAGE_BITS);
    for (int i = 0; i < count; i++) {
      long hash = hashes[i];
      long found = NULL;
      if (places[i] != Scratch.ABSENT) {
        long[] words = scratch.slab(places[i]);
        int at = places[i] & (PageCache.SLAB_WORDS - 1);
        int end = at + most - (2 * (int) home(hash) & (most - 1));
        while (at < end
            && words[at + 1] != NULL
            && (words[at] != hash || owner.isRemoved(words[at + 1]))) {
          at += 2;
        }
        found = at < end ? words[at + 1] : NULL;
      }
      hashes[i] = found;
    }
  }

  /**
   * Returns whether that makes it fuller. A filter forgets nothing, so one with sections always is.
   */
  boolean add(long hash, long value) {
    if (!hasSections()) {
      return place(hash, value);
    }
    addToFilter(hash);
    long inbox = inbox(hash);
    long home = homeInInbox(hash);
    long slot = firstFree(inbox, PAGE_BITS, home, home + MAX_INBOX_PROBES, 1);
    if (slot == home + MAX_INBOX_PROBES) {
      empty(inbox);
      slot = home;
    }
    put(slotAt(inbox, PAGE_BITS, slot), hash, value);
    return true;
  }

  private long firstFree(long slots, int slotBits, long from, long end, long limit) {
    long slot = scan(slots, slotBits, from, end, NO_HASH, limit);
    while (slot < end && (seen < 0 || seen >= limit)) {
      slot = scan(slots, slotBits, slot + 1, end, NO_HASH, limit);
    }
    return slot;
  }

  private void empty(long inbox) {
    Prefetch homes = emptied == null ? new Prefetch(scratch) : emptied;
    emptied = homes;
    homes.clear();
    for (int slot = 0; slot < INBOX_SLOTS; slot++) {
      homes.add(address + 2 * home(scratch.get(inbox + 2L * slot)));
    }
    homes.load(1);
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
    if (hasSections() && firstSlot % (1 << sectionBits) == 0) {
      added += copy(inboxOfSlot(firstSlot), INBOX_SLOTS, other);
    }
    return added;
  }

  private long copy(long from, int slots, HashTable to) {
    long added = 0;
    for (long at = from; at < from + 2L * slots; at += 2) {
      long value = scratch.get(at + 1);
      if (value != NULL && !owner.isRemoved(value) && to.place(scratch.get(at), value)) {
        added++;
      }
    }
    return added;
  }

  /** As {@link #add}, straight into the slots. */
  private boolean place(long hash, long value) {
    long slot = firstFree(address, bits, home(hash), Long.MAX_VALUE, owner.leastPresent());
    long there = seen;
    put(slotAt(address, bits, slot), hash, value);
    if (hasSections()) {
      addToFilter(hash);
    }
    return there == NULL || hasSections();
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
    return address + (2L << bits) + (home(hash) >>> (sectionBits - Scratch.PAGE_SHIFT));
  }

  /** A shift takes the lowest six bits of its distance. The hash's lowest may choose the share. */
  private static long filterBits(long hash) {
    return 1L << (hash >>> 8) | 1L << (hash >>> 14) | 1L << (hash >>> 20) | 1L << (hash >>> 26);
  }

  private long inbox(long hash) {
    return inboxOfSlot(home(hash));
  }

  private long inboxOfSlot(long slot) {
    long first = address + (2L << bits) + pageForEachSection(bits, sectionBits);
    return first + (slot >>> sectionBits << Scratch.PAGE_SHIFT);
  }

  private long homeInInbox(long hash) {
    return (home(hash) >>> (sectionBits - PAGE_BITS)) % INBOX_SLOTS;
  }
}
