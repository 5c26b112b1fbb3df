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
import java.util.function.LongPredicate;

/**
 * The table of keys. A key has a <em>row</em> in scratch, with a <em>group</em> of three words for
 * each flag that its {@link Columns} put there. That is all that a key with one interval takes.
 * Rows lie side by side in the order in which their keys came, and a hash index leads to them.
 *
 * <p>A group's link leads to the notes of its {@link TurnList}. The first word there, or the link
 * itself if there are no notes, leads to its <em>holders</em>: a small hash table of the processes
 * that have a track.
 *
 * <pre>
 * row:      key's number; groups; the key's text if it has no number
 * group:    flag, is in use, has notes, link; {@link TurnList}; then, if the watch has such,
 *           {@link Deadlines} and the address of its {@link CountedHolds}
 * holders:  five words for {@link Succession}, whether it is crowded, table, size; made with the first track
 * table:    (timeline + 1) * 2^40 + track, or 0
 * </pre>
 */
final class Groups {
  private static final int FIRST_GROUP = 1;
  private static final int LINK = 0;
  static final int TURNS = 1;
  static final int DEADLINES = TURNS + TurnList.WORDS;

  private static final int CROWDED = 5;
  private static final int TABLE = 6;
  private static final int SIZE = 7;
  private static final int HOLDERS_WORDS = 8;

  static final int ADDRESS_BITS = 40;
  private static final long ADDRESS_MASK = (1L << ADDRESS_BITS) - 1;

  private static final long HAS_NOTES = 1L << ADDRESS_BITS;
  private static final long IN_USE = HAS_NOTES << 1;
  private static final int FLAG_SHIFT = ADDRESS_BITS + 2;

  private final int countedAt;
  private final int groupWords;
  private final Scratch scratch;
  private final Allocator space;
  private final Columns columns;
  private final HashIndex index;
  private long lastRemoved = NULL;

  // What the index is being asked for.
  private final LongPredicate isSought = this::isSought;
  private Column soughtColumn = new Column(0);
  private Key soughtKey = Key.NONE;

  Groups(Scratch scratch, Allocator space, Columns columns, boolean withDeadlines) {
    countedAt = DEADLINES + (withDeadlines ? Deadlines.WORDS : 0);
    groupWords = countedAt + (columns.anyIsCounted() ? 1 : 0);
    this.space = space;
    this.scratch = scratch;
    this.columns = columns;
    index = new HashIndex(scratch);
  }

  static long hash(Column column, Key key) {
    return key.hash(column.row[0].flag);
  }

  /** NULL if the flag was never raised with the key. */
  long find(int flag, Key key) {
    Column column = columns.of(flag);
    return inUse(findRow(column, key, NULL), column);
  }

  /** {@code likely} is what {@link #lookUp} gave, which may be NULL or out of date. */
  long findRow(Column column, Key key, long likely) {
    if (isInPlace(likely) && is(likely, column, key)) {
      return likely;
    }
    soughtColumn = column;
    soughtKey = key;
    return index.find(hash(column, key), isSought);
  }

  private boolean isSought(long row) {
    return is(row, soughtColumn, soughtKey);
  }

  private boolean is(long row, Column column, Key key) {
    boolean same =
        scratch.get(row) == key.number() && flag(row + FIRST_GROUP) == column.row[0].flag;
    // The first word of a text is its length, so no word is read that the row lacks.
    for (int i = 0; same && i < key.wordCount(); i++) {
      same = scratch.get(row + textAt(column) + i) == key.word(i);
    }
    return same;
  }

  int textAt(Column column) {
    return FIRST_GROUP + groupWords * column.row.length;
  }

  long group(long row, Column column) {
    return row + groupAt(column);
  }

  int groupAt(Column column) {
    return FIRST_GROUP + groupWords * column.place;
  }

  /** The column's group; or NULL if the row is, or if the flag was never raised with its key. */
  long inUse(long row, Column column) {
    long group = group(row, column);
    return row == NULL || (scratch.get(group + LINK) & IN_USE) == 0 ? NULL : group;
  }

  /** Replaces each {@link #hash} by its row's likely address. */
  void lookUp(Prefetch hashes) {
    hashes.lookUpIn(index);
  }

  /** Whether the collector has left the row where it was. False for NULL. */
  boolean isInPlace(long row) {
    return row > lastRemoved;
  }

  long createRow(Column column, Key key) {
    int text = textAt(column);
    long row = space.allocate(Arena.GROUPS, (long) text + key.wordCount());
    scratch.set(row, key.number());
    for (Column each : column.row) {
      long flag = Objects.checkIndex(each.flag, 1 << (Long.SIZE - FLAG_SHIFT));
      scratch.set(group(row, each) + LINK, flag << FLAG_SHIFT);
    }
    for (int i = 0; i < key.wordCount(); i++) {
      scratch.set(row + text + i, key.word(i));
    }
    index.add(hash(column, key), row);
    return row;
  }

  /** The column's group, which is in use from now on. */
  long use(long row, Column column) {
    long group = group(row, column);
    long link = scratch.get(group + LINK);
    if ((link & IN_USE) == 0) {
      scratch.set(group + LINK, link | IN_USE);
    }
    return group;
  }

  Column[] columnsOf(long row) {
    return columns.of(flag(row + FIRST_GROUP)).row;
  }

  /** A row with the same key, and no group in use. Call {@link #removeOldest} on the first. */
  long copyEmpty(long row) {
    Column column = columnsOf(row)[0];
    return createRow(column, keyOf(row, column));
  }

  /** Begins to use the group of another row in place of this one. It has no holder yet. */
  long copyEmpty(long group, long otherRow) {
    long copy = use(otherRow, columns.of(flag(group)));
    scratch.copy(group + DEADLINES, copy + DEADLINES, countedAt - DEADLINES);
    return copy;
  }

  /** Of all rows, this one must have the lowest address. Returns the address after it. */
  long removeOldest(long row) {
    index.removeLowest(row);
    lastRemoved = row;
    long text = row + textAt(columnsOf(row)[0]);
    return text + (scratch.get(row) >= 0 ? 0 : Key.wordCount(scratch.get(text)));
  }

  int flag(long group) {
    return (int) (scratch.get(group + LINK) >>> FLAG_SHIFT);
  }

  Column column(long group) {
    return columns.of(flag(group));
  }

  String key(long group) {
    Column column = column(group);
    return keyOf(group - groupAt(column), column).text();
  }

  private Key keyOf(long row, Column column) {
    long number = scratch.get(row);
    if (number >= 0) {
      return Key.of(number);
    }
    long text = row + textAt(column);
    long[] words = new long[Key.wordCount(scratch.get(text))];
    Arrays.setAll(words, i -> scratch.get(text + i));
    return Key.ofWords(words);
  }

  /** Where the group's words for {@link Succession} are, or NULL if it has no track. */
  long succession(long group) {
    return scratch.get(holdersLink(group)) & ADDRESS_MASK;
  }

  private long holdersLink(long group) {
    long notes = notes(group);
    return notes == NULL ? group + LINK : notes;
  }

  /** NULL if it has none. */
  long notes(long group) {
    return notesIn(scratch.get(group + LINK));
  }

  /** The same by the group's first word, with no branch. */
  static long notesIn(long link) {
    return link & ADDRESS_MASK & -(link >>> ADDRESS_BITS & 1);
  }

  void setNotes(long group, long notes) {
    scratch.set(notes, succession(group));
    scratch.set(group + LINK, (long) flag(group) << FLAG_SHIFT | IN_USE | HAS_NOTES | notes);
  }

  /** The record of its {@link CountedHolds}, or NULL. */
  long counted(long group) {
    return countedAt == groupWords ? NULL : scratch.get(group + countedAt);
  }

  void setCounted(long group, long record) {
    scratch.set(group + countedAt, record);
  }

  int countedAt() {
    return countedAt;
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
