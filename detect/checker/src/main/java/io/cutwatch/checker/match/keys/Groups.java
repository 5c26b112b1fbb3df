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
import java.util.Objects;
import java.util.function.IntPredicate;
import java.util.function.LongConsumer;

/**
 * The table of keys: for each flag and key, a row of 32 bytes in scratch, called its
 * <em>group</em>. That is all that a key with one interval takes. Rows lie side by side in the
 * order in which their keys came, and a hash index leads to them.
 *
 * <p>A group's link leads to its <em>record</em>, which is the notes of its {@link Turns} or its
 * {@link HoldLog}. The first word there, or the link itself if there is no record, leads to its
 * <em>holders</em>: a small hash table of the processes that have a track.
 *
 * <pre>
 * group:    key's number; flag, kind of record and link; {@link Turns}; then {@link Deadlines} if
 *           the watch has those, and the key's text if it has no number
 * holders:  five words for {@link Succession}, whether it is crowded, table, size; made with the first track
 * table:    (timeline + 1) * 2^40 + track, or 0
 * </pre>
 */
final class Groups {
  private static final int NUMBER = 0;
  private static final int LINK = 1;
  static final int TURNS = 2;
  static final int DEADLINES = TURNS + Turns.WORDS;

  private static final int CROWDED = 5;
  private static final int TABLE = 6;
  private static final int SIZE = 7;
  private static final int HOLDERS_WORDS = 8;

  private static final int ADDRESS_BITS = 40;
  private static final long ADDRESS_MASK = (1L << ADDRESS_BITS) - 1;

  // The kinds of record.
  static final long NOTES = 1L << ADDRESS_BITS;
  static final long HOLD_LOG = 2L << ADDRESS_BITS;

  private static final int FLAG_SHIFT = ADDRESS_BITS + 2;

  private final int text;
  private final Scratch scratch;
  private final Allocator space;
  private final HashIndex index;
  private long lastRemoved = NULL;

  Groups(Scratch scratch, Allocator space, boolean withDeadlines) {
    text = DEADLINES + (withDeadlines ? Deadlines.WORDS : 0);
    this.space = space;
    this.scratch = scratch;
    index = new HashIndex(scratch);
  }

  /** With the address that {@link #lookUp} gave, which may be NULL or out of date. */
  long find(int flag, Key key, long likely) {
    return likely > lastRemoved && is(likely, flag, key) ? likely : find(flag, key);
  }

  long find(int flag, Key key) {
    return index.find(key.hash(flag), group -> is(group, flag, key));
  }

  private boolean is(long group, int flag, Key key) {
    boolean same = scratch.get(group + NUMBER) == key.number() && flag(group) == flag;
    // The first word of a text is its length, so no word is read that the group lacks.
    for (int i = 0; same && i < key.wordCount(); i++) {
      same = scratch.get(group + text + i) == key.word(i);
    }
    return same;
  }

  /** Replaces each {@link Key#hash} of a flag by its group's likely address, and loads that. */
  void lookUp(Prefetch hashes, int keyWords) {
    hashes.lookUpIn(index);
    hashes.load(text + keyWords);
  }

  long create(int flag, Key key) {
    long group = space.allocate(Arena.GROUPS, (long) text + key.wordCount());
    scratch.set(group + NUMBER, key.number());
    scratch.set(
        group + LINK, (long) Objects.checkIndex(flag, 1 << (Long.SIZE - FLAG_SHIFT)) << FLAG_SHIFT);
    for (int i = 0; i < key.wordCount(); i++) {
      scratch.set(group + text + i, key.word(i));
    }
    index.add(key.hash(flag), group);
    return group;
  }

  /** A group with the same flag and key, and no holder. Call {@link #removeOldest} on the first. */
  long copyEmpty(long group) {
    long copy = create(flag(group), keyOf(group));
    for (int word = DEADLINES; word < text; word++) {
      scratch.set(copy + word, scratch.get(group + word));
    }
    return copy;
  }

  /** Of all groups, this one must have the lowest address. Returns the address after it. */
  long removeOldest(long group) {
    index.removeLowest(group);
    lastRemoved = group;
    return group + text + textWords(group);
  }

  private int textWords(long group) {
    return scratch.get(group + NUMBER) >= 0 ? 0 : Key.wordCount(scratch.get(group + text));
  }

  int flag(long group) {
    return (int) (scratch.get(group + LINK) >>> FLAG_SHIFT);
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
    Arrays.setAll(words, i -> scratch.get(group + text + i));
    return Key.ofWords(words);
  }

  /** Where the group's words for {@link Succession} are, or NULL if it has no track. */
  long succession(long group) {
    return scratch.get(holdersLink(group)) & ADDRESS_MASK;
  }

  private long holdersLink(long group) {
    long record = record(group, NOTES | HOLD_LOG);
    return record == NULL ? group + LINK : record;
  }

  /** NULL if the group has no record of that kind. */
  long record(long group, long kind) {
    return recordIn(scratch.get(group + LINK), kind);
  }

  /** The same for a prefetch, which may have a wrong address and reads nothing from disk. */
  long peekRecord(long group, long kind) {
    return recordIn(scratch.peek(group + LINK), kind);
  }

  private static long recordIn(long link, long kind) {
    return (link & kind) == 0 ? NULL : link & ADDRESS_MASK;
  }

  /** NULL leaves it with none. */
  void setRecord(long group, long kind, long record) {
    long holders = succession(group);
    long flag = (long) flag(group) << FLAG_SHIFT;
    scratch.set(group + LINK, flag | (record == NULL ? holders : kind | record));
    if (record != NULL) {
      scratch.set(record, holders);
    }
  }

  /** NULL if the group is, or if that process never held it. */
  long track(long group, int timeline) {
    long holders = group == NULL ? NULL : succession(group);
    if (holders == NULL) {
      return NULL;
    }
    long capacity = capacity(scratch.get(holders + SIZE));
    return scratch.get(slot(scratch.get(holders + TABLE), capacity, timeline)) & ADDRESS_MASK;
  }

  void addHolder(long group, int timeline, long track) {
    if (succession(group) == NULL) {
      long link = holdersLink(group);
      scratch.set(link, scratch.get(link) | space.allocate(Arena.HOLDERS, HOLDERS_WORDS));
    }
    long holders = succession(group);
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

  /** For a group with tracks, when a rise of its key was not shown to complete no match. */
  void markCrowded(long group) {
    scratch.set(succession(group) + CROWDED, 1);
  }

  boolean isCrowded(long group) {
    long holders = succession(group);
    return holders != NULL && scratch.get(holders + CROWDED) != 0;
  }

  long holders(long group) {
    long holders = succession(group);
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
    long table = scratch.get(succession(group) + TABLE);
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
