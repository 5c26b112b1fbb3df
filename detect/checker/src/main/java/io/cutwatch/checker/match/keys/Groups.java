package io.cutwatch.checker.match.keys;

import static io.cutwatch.checker.scratch.Scratch.NULL;

import io.cutwatch.checker.index.Hashes;
import io.cutwatch.checker.index.Key;
import io.cutwatch.checker.scratch.Allocator;
import io.cutwatch.checker.scratch.HashIndex;
import io.cutwatch.checker.scratch.Loader;
import io.cutwatch.checker.scratch.Prefetch;
import io.cutwatch.checker.scratch.Saver;
import io.cutwatch.checker.scratch.Scratch;
import io.cutwatch.checker.scratch.Scratch.Arena;
import java.util.Arrays;
import java.util.function.IntPredicate;
import java.util.function.LongConsumer;

/**
 * For each flag and key, a <em>group</em> in scratch: a small hash table of the processes that have
 * held it, each with its track.
 *
 * <pre>
 * group:    key's number, flag, holders, {@link HoldLog}, {@link Turns}, then the key's text if it
 *           has no number
 * holders:  six words for {@link Succession}, table, size; made with the first track
 * table:    (timeline + 1) * 2^40 + track, or 0
 * </pre>
 */
final class Groups {
  private static final int NUMBER = 0;
  private static final int FLAG = 1;
  private static final int HOLDERS = 2;
  static final int HOLD_LOG = 3;
  static final int TURNS = 4;
  static final int TEXT = TURNS + Turns.WORDS;

  private static final int TABLE = 6;
  private static final int SIZE = 7;
  private static final int HOLDERS_WORDS = 8;

  private static final int ADDRESS_BITS = 40;
  private static final long ADDRESS_MASK = (1L << ADDRESS_BITS) - 1;

  private final Scratch scratch;
  private final Allocator space;
  private final HashIndex index;

  Groups(Scratch scratch, Allocator space) {
    this.space = space;
    this.scratch = scratch;
    index = new HashIndex(scratch);
  }

  long find(int flag, Key key) {
    return index.find(key.hash(flag), group -> is(group, flag, key));
  }

  private boolean is(long group, int flag, Key key) {
    boolean same = scratch.get(group + NUMBER) == key.number() && flag(group) == flag;
    // The first word of a text is its length, so no word is read that the group lacks.
    for (int i = 0; same && i < key.wordCount(); i++) {
      same = scratch.get(group + TEXT + i) == key.word(i);
    }
    return same;
  }

  /** Replaces each {@link Key#hash} of a flag by its group's likely address. */
  void lookUp(Prefetch hashes) {
    hashes.lookUpIn(index);
  }

  long create(int flag, Key key) {
    long group = space.allocate(Arena.GROUPS, (long) TEXT + key.wordCount());
    scratch.set(group + NUMBER, key.number());
    scratch.set(group + FLAG, flag);
    for (int i = 0; i < key.wordCount(); i++) {
      scratch.set(group + TEXT + i, key.word(i));
    }
    index.add(key.hash(flag), group);
    return group;
  }

  /** A group with the same flag and key, and no holder. Call {@link #removeOldest} on the first. */
  long copyEmpty(long group) {
    return create(flag(group), keyOf(group));
  }

  /** Of all groups, this one must have the lowest address. Returns the address after it. */
  long removeOldest(long group) {
    index.removeLowest(group);
    return group + TEXT + textWords(group);
  }

  private int textWords(long group) {
    return scratch.get(group + NUMBER) >= 0 ? 0 : Key.wordCount(scratch.get(group + TEXT));
  }

  int flag(long group) {
    return (int) scratch.get(group + FLAG);
  }

  String key(long group) {
    return keyOf(group).text();
  }

  private Key keyOf(long group) {
    long number = scratch.get(group + NUMBER);
    if (number >= 0) {
      return Key.of(number);
    }
    long[] words = new long[textWords(group)];
    Arrays.setAll(words, i -> scratch.get(group + TEXT + i));
    return Key.ofWords(words);
  }

  /** Where the group's words for {@link Succession} are, or NULL if it has no track. */
  long succession(long group) {
    return scratch.get(group + HOLDERS);
  }

  /** NULL if the group has none. One that has a log has no turns. */
  long holdLog(long group) {
    return scratch.get(group + HOLD_LOG);
  }

  void setHoldLog(long group, long log) {
    scratch.set(group + HOLD_LOG, log);
  }

  /** NULL if the group is, or if that process never held it. */
  long track(long group, int timeline) {
    long holders = group == NULL ? NULL : scratch.get(group + HOLDERS);
    if (holders == NULL) {
      return NULL;
    }
    long capacity = capacity(scratch.get(holders + SIZE));
    return scratch.get(slot(scratch.get(holders + TABLE), capacity, timeline)) & ADDRESS_MASK;
  }

  void addHolder(long group, int timeline, long track) {
    if (scratch.get(group + HOLDERS) == NULL) {
      scratch.set(group + HOLDERS, space.allocate(Arena.HOLDERS, HOLDERS_WORDS));
    }
    long holders = scratch.get(group + HOLDERS);
    long size = scratch.get(holders + SIZE);
    long capacity = capacity(size + 1);
    if (capacity != capacity(size)) {
      long table = space.allocate(Arena.HOLDERS, capacity);
      forEachEntry(group, entry -> scratch.set(slot(table, capacity, timelineOf(entry)), entry));
      scratch.set(holders + TABLE, table);
    }
    scratch.set(holders + SIZE, size + 1);
    long entry = (timeline + 1L) << ADDRESS_BITS | track;
    scratch.set(slot(scratch.get(holders + TABLE), capacity, timeline), entry);
  }

  long holders(long group) {
    long holders = scratch.get(group + HOLDERS);
    return holders == NULL ? 0 : scratch.get(holders + SIZE);
  }

  void forEachTrack(long group, IntPredicate timelines, LongConsumer action) {
    forEachEntry(
        group,
        entry -> {
          if (timelines.test(timelineOf(entry))) {
            action.accept(entry & ADDRESS_MASK);
          }
        });
  }

  private static int timelineOf(long entry) {
    return (int) (entry >>> ADDRESS_BITS) - 1;
  }

  private void forEachEntry(long group, LongConsumer action) {
    long table = scratch.get(scratch.get(group + HOLDERS) + TABLE);
    for (long i = capacity(holders(group)) - 1; i >= 0; i--) {
      long entry = scratch.get(table + i);
      if (entry != 0) {
        action.accept(entry);
      }
    }
  }

  private static long capacity(long holders) {
    return holders == 0 ? 0 : 2 * Long.highestOneBit(holders + holders / 4);
  }

  /** The slot that has this timeline, or else the empty one where it belongs. */
  private long slot(long table, long capacity, int timeline) {
    for (long i = Hashes.mix(timeline); ; i++) {
      long slot = table + (i & (capacity - 1));
      long entry = scratch.get(slot);
      if (entry == 0 || entry >>> ADDRESS_BITS == timeline + 1L) {
        return slot;
      }
    }
  }

  void save(Saver out) {
    index.save(out);
  }

  void load(Loader in) {
    index.load(in);
  }
}
