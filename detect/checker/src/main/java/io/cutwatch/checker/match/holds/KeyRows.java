package io.cutwatch.checker.match.holds;

import static io.cutwatch.checker.scratch.Scratch.NULL;

import io.cutwatch.checker.index.Key;
import io.cutwatch.checker.index.KeyPrint;
import io.cutwatch.checker.index.PackedPoint;
import io.cutwatch.checker.match.changes.Change;
import io.cutwatch.checker.scratch.HashIndex;
import io.cutwatch.checker.scratch.Lists;
import io.cutwatch.checker.scratch.Loader;
import io.cutwatch.checker.scratch.Saver;
import io.cutwatch.checker.scratch.Scratch;
import io.cutwatch.checker.scratch.Scratch.Arena;
import java.util.function.LongPredicate;

/**
 * A row for each key of a term with HOLDS, with its open holds: the <em>tails</em>. {@link Quorums}
 * and {@link Occupants} list holders as tails. Most calls are about the row that was selected last.
 */
final class KeyRows {
  /** The {@link EndedHolds} number of the key's latest. In a free row, the next free one. */
  static final int LAST_ENDED = 0;

  /** The entry of {@link CrowdedKeys}, or NULL. */
  static final int CROWD = 1;

  private static final int PRINT_HIGH = 2;
  private static final int PRINT_LOW = 3;

  /** How many tails it has room for, and in the low half how many it has. */
  private static final int SIZES = 4;

  private static final int TAILS = 5;
  private static final int FIRST_TAILS = 6;

  /** A tail's start, as a {@link PackedPoint}. */
  static final int START = 0;

  /** Its end. While it is open, the complement of its lane and its number in the history. */
  static final int END = 1;

  /** See {@code ChainCover.predecessor}. */
  static final int PREDECESSOR = 2;

  /** A hash of its own key, which under {@code [*]} is not the row's. */
  static final int KEY = 3;

  private static final int TAIL_WORDS = 4;
  static final int WORDS = FIRST_TAILS + TAIL_WORDS;

  private static final int NUMBER_BITS = 40;
  private static final long NUMBER_MASK = (1L << NUMBER_BITS) - 1;
  private static final long FREE = -1;

  /** A row with room for more has its open holds in {@link OpenTails}. */
  private static final int MAX_SCANNED = 32;

  private final Scratch scratch;
  private final HashIndex byKey;
  private final Lists lists;
  private final OpenTails openTails;
  private final LongPredicate isSought = this::isSought;
  private long list;
  private long firstFree;
  private long sought;

  private long row;
  private long tails;
  private int count;
  private int room;

  KeyRows(Scratch scratch, HashIndex byKey) {
    this(scratch, byKey, 0);
  }

  /** Each row has so many more words, from {@link #extra} on. */
  KeyRows(Scratch scratch, HashIndex byKey, int extraWords) {
    this.scratch = scratch;
    this.byKey = byKey;
    lists = new Lists(scratch, Arena.GROUPS, WORDS + extraWords);
    openTails = new OpenTails(scratch);
  }

  /** False if the key has no row. */
  boolean select(Key key) {
    sought = KeyPrint.low(key);
    long found = byKey.find(KeyPrint.high(key), isSought);
    if (found != NULL) {
      selectAt(found);
    }
    return found != NULL;
  }

  private boolean isSought(long other) {
    return scratch.get(other + PRINT_LOW) == sought;
  }

  private void selectAt(long address) {
    row = address;
    tails = get(TAILS);
    long sizes = get(SIZES);
    count = (int) sizes;
    room = (int) (sizes >>> Integer.SIZE);
  }

  long size() {
    return list == NULL ? 0 : lists.size(list);
  }

  /** False if that one is free. */
  boolean selectNumbered(long index) {
    selectAt(lists.entry(list, index));
    return get(CROWD) != FREE;
  }

  void create(Key key) {
    if (firstFree == NULL) {
      list = list == NULL ? lists.create() : list;
      selectAt(lists.append(list, 0));
      moveTails(row + FIRST_TAILS, 1);
    } else {
      selectAt(firstFree);
      firstFree = get(LAST_ENDED);
    }
    set(LAST_ENDED, EndedHolds.NONE);
    set(CROWD, NULL);
    set(PRINT_HIGH, KeyPrint.high(key));
    set(PRINT_LOW, KeyPrint.low(key));
    byKey.add(get(PRINT_HIGH), row);
  }

  /** For a row with no tail. */
  void free() {
    byKey.remove(get(PRINT_HIGH), row);
    set(CROWD, FREE);
    set(LAST_ENDED, firstFree);
    firstFree = row;
  }

  long get(int word) {
    return scratch.get(row + word);
  }

  long get(int tail, int word) {
    return scratch.get(address(tail, word));
  }

  void set(int word, long value) {
    scratch.set(row + word, value);
  }

  void set(int tail, int word, long value) {
    scratch.set(address(tail, word), value);
  }

  private long address(int tail, int word) {
    return tails + (long) TAIL_WORDS * tail + word;
  }

  long extra() {
    return row + WORDS;
  }

  int tails() {
    return count;
  }

  int addTail() {
    if (count == room) {
      boolean wasIndexed = isIndexed();
      moveTails(scratch.allocate(Arena.GROUPS, 2L * room * TAIL_WORDS), 2 * room);
      for (int tail = 0; !wasIndexed && tail < count; tail++) {
        index(tail);
      }
    }
    resize(count + 1);
    return count - 1;
  }

  /** For one that is not open. The last tail takes its place. */
  void removeTail(int tail) {
    if (isIndexed() && isOpen(count - 1)) {
      openTails.move(flagOf(count - 1), number(count - 1), count - 1, tail);
    }
    for (int word = 0; word < TAIL_WORDS && tail < count - 1; word++) {
      set(tail, word, get(count - 1, word));
    }
    resize(count - 1);
  }

  private void moveTails(long to, int newRoom) {
    for (int word = 0; word < TAIL_WORDS * count; word++) {
      scratch.set(to + word, scratch.get(tails + word));
    }
    tails = to;
    room = newRoom;
    set(TAILS, to);
    resize(count);
  }

  private void resize(int newCount) {
    count = newCount;
    set(SIZES, (long) room << Integer.SIZE | count);
  }

  int timeline(int tail) {
    return PackedPoint.timeline(get(tail, START));
  }

  long startTime(int tail) {
    return PackedPoint.time(get(tail, START));
  }

  boolean isOpen(int tail) {
    return get(tail, END) < 0;
  }

  /** Set its {@link #START} and {@link #KEY} first. */
  void open(int tail, long number) {
    set(tail, END, ~(number & NUMBER_MASK));
    index(tail);
  }

  void end(int tail, long time) {
    if (isIndexed()) {
      openTails.remove(flagOf(tail), number(tail), tail);
    }
    set(tail, END, time);
  }

  /** An open tail that the change is about, or -1. */
  int openHold(Change change) {
    long key = KeyPrint.low(change.key());
    long number = change.hasValue() ? -change.value() & NUMBER_MASK : 0;
    if (isIndexed()) {
      var flag = new OpenTails.Flag(row, change.timeline(), key);
      return change.hasValue() ? openTails.numbered(flag, number) : openTails.any(flag);
    }
    for (int tail = 0; tail < count; tail++) {
      if (timeline(tail) == change.timeline()
          && isOpen(tail)
          && get(tail, KEY) == key
          && (!change.hasValue() || number(tail) == number)) {
        return tail;
      }
    }
    return -1;
  }

  private boolean isIndexed() {
    return room > MAX_SCANNED;
  }

  private void index(int tail) {
    if (isIndexed() && isOpen(tail)) {
      openTails.add(flagOf(tail), number(tail), tail);
    }
  }

  private OpenTails.Flag flagOf(int tail) {
    return new OpenTails.Flag(row, timeline(tail), get(tail, KEY));
  }

  private long number(int tail) {
    return ~get(tail, END) & NUMBER_MASK;
  }

  int lane(int tail) {
    return (int) (~get(tail, END) >>> NUMBER_BITS);
  }

  void setLane(int tail, int lane) {
    set(tail, END, ~((long) lane << NUMBER_BITS | (~get(tail, END) & NUMBER_MASK)));
  }

  void save(Saver out) {
    out.put(list).put(firstFree);
    openTails.save(out);
  }

  void load(Loader in) {
    list = in.nextLong();
    firstFree = in.nextLong();
    openTails.load(in);
  }
}
