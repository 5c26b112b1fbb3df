package io.cutwatch.checker.match;

import static io.cutwatch.checker.scratch.Scratch.NULL;

import io.cutwatch.checker.scratch.HashIndex;
import io.cutwatch.checker.scratch.Loader;
import io.cutwatch.checker.scratch.Saver;
import io.cutwatch.checker.scratch.Scratch;
import io.cutwatch.checker.scratch.Scratch.Arena;
import java.util.function.IntPredicate;
import java.util.function.LongConsumer;

/**
 * For each flag and key, a <em>group</em> in scratch: a small hash table of the processes that have
 * held it, each with its track.
 *
 * <pre>
 * group:  six words for {@link Succession}, table, holders, {@link Turns}, flag, key
 * table:  (timeline + 1) * 2^40 + track, or 0
 * </pre>
 */
final class Groups {
  static final int SUCCESSION = 0;
  private static final int TABLE = 6;
  private static final int HOLDERS = 7;
  static final int TURNS = 8;
  private static final int FLAG = TURNS + Turns.WORDS;
  private static final int KEY = FLAG + 1;

  private static final int ADDRESS_BITS = 40;
  private static final long ADDRESS_MASK = (1L << ADDRESS_BITS) - 1;

  private final Scratch scratch;
  private final HashIndex index;

  Groups(Scratch scratch) {
    this.scratch = scratch;
    index = new HashIndex(scratch);
  }

  long find(int flag, String key) {
    return index.find(
        Hashes.of(flag, key),
        group -> scratch.get(group + FLAG) == flag && scratch.hasText(group + KEY, key));
  }

  long create(int flag, String key) {
    long group = scratch.allocate(Arena.GROUPS, (long) KEY + Scratch.wordsFor(key));
    scratch.set(group + FLAG, flag);
    scratch.setText(group + KEY, key);
    index.add(Hashes.of(flag, key), group);
    return group;
  }

  int flag(long group) {
    return (int) scratch.get(group + FLAG);
  }

  String key(long group) {
    return scratch.getText(group + KEY);
  }

  /** NULL if the group is, or if that process never held it. */
  long track(long group, int timeline) {
    long holders = group == NULL ? 0 : scratch.get(group + HOLDERS);
    if (holders == 0) {
      return NULL;
    }
    return scratch.get(slot(scratch.get(group + TABLE), capacity(holders), timeline))
        & ADDRESS_MASK;
  }

  void addHolder(long group, int timeline, long track) {
    long holders = scratch.get(group + HOLDERS);
    long capacity = capacity(holders + 1);
    if (capacity != capacity(holders)) {
      long table = scratch.allocate(Arena.HOLDERS, capacity);
      forEachEntry(group, entry -> scratch.set(slot(table, capacity, timelineOf(entry)), entry));
      scratch.set(group + TABLE, table);
    }
    scratch.set(group + HOLDERS, holders + 1);
    long entry = (timeline + 1L) << ADDRESS_BITS | track;
    scratch.set(slot(scratch.get(group + TABLE), capacity, timeline), entry);
  }

  long holders(long group) {
    return scratch.get(group + HOLDERS);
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
    long table = scratch.get(group + TABLE);
    for (long i = capacity(scratch.get(group + HOLDERS)) - 1; i >= 0; i--) {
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
