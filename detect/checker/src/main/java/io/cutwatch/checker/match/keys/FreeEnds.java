package io.cutwatch.checker.match.keys;

import static io.cutwatch.checker.scratch.Scratch.NULL;

import io.cutwatch.checker.scratch.Allocator;
import io.cutwatch.checker.scratch.Scratch;
import io.cutwatch.checker.scratch.Scratch.Arena;

/**
 * What a {@link ChainCover} keeps of one key: the last hold of each chain that has no open one. The
 * calls are about the record that was last selected. A new record is all zeros.
 */
final class FreeEnds {
  /** The number of the key's latest entry in the {@link RecentLinks}. */
  static final int LAST_LINK = 0;

  /** A point by which all holds of the closed chains had ended, or 0. */
  static final int BOUND = 1;

  // The latest deadlines: of those holds, of the holds that have expired, and of all that ended.
  static final int OF_BOUND = 2;
  static final int OF_EXPIRED = 3;
  static final int OF_ENDED = 4;

  private static final int SIZE = 5;
  private static final int ARRAY = 6;
  private static final int FIRST = 7;

  // The words of a hold. All but the deadline are PackedPoints.
  static final int START = 0;
  static final int END = 1;

  /** No hold of its chain has a later one. */
  static final int DEADLINE = 2;

  /** See {@link ChainCover#predecessor}. If that is not known, it is the hold's own end. */
  static final int PREDECESSOR = 3;

  /** The point at which some go-between heard of the end, or 0. */
  static final int HEARD = 4;

  private static final int HOLD_WORDS = 5;
  static final int WORDS = FIRST + HOLD_WORDS;

  private final Scratch scratch;
  private final Allocator space;
  private long record;
  private long array;
  private int size;
  private int room;

  FreeEnds(Scratch scratch, Allocator space) {
    this.scratch = scratch;
    this.space = space;
  }

  void select(long address) {
    record = address;
    array = get(ARRAY) == NULL ? record + FIRST : get(ARRAY);
    size = (int) get(SIZE);
    room = Math.max(1, (int) (get(SIZE) >>> Integer.SIZE));
  }

  /** Keeps only its room. */
  void clear() {
    for (int word = 0; word < SIZE; word++) {
      set(word, 0);
    }
    resize(0);
  }

  /** Copies the record to a new one, and selects that. */
  void moveTo(long address) {
    scratch.copy(record, address, SIZE);
    record = address;
    moveArray(size);
  }

  private void moveArray(int newRoom) {
    room = Math.max(1, newRoom);
    long to = room == 1 ? record + FIRST : space.allocate(Arena.NOTES, (long) HOLD_WORDS * room);
    scratch.copy(array, to, HOLD_WORDS * size);
    array = to;
    set(ARRAY, to);
    resize(size);
  }

  private void resize(int newSize) {
    size = newSize;
    set(SIZE, (long) room << Integer.SIZE | size);
  }

  int size() {
    return size;
  }

  void add(long start, long end, long deadline, long predecessor) {
    if (size == room) {
      moveArray(2 * room);
    }
    resize(size + 1);
    set(size - 1, START, start);
    set(size - 1, END, end);
    set(size - 1, DEADLINE, deadline);
    set(size - 1, PREDECESSOR, predecessor);
    set(size - 1, HEARD, 0);
  }

  /** The last one takes its place. */
  void remove(int hold) {
    resize(size - 1);
    scratch.copy(address(size), address(hold), hold < size ? HOLD_WORDS : 0);
  }

  private long address(int hold) {
    return array + (long) HOLD_WORDS * hold;
  }

  long get(int word) {
    return scratch.get(record + word);
  }

  long get(int hold, int word) {
    return scratch.get(address(hold) + word);
  }

  void set(int word, long value) {
    scratch.set(record + word, value);
  }

  void set(int hold, int word, long value) {
    scratch.set(address(hold) + word, value);
  }

  /** A word that is still zero reads as the earliest deadline. */
  long deadline(int word) {
    return get(word) ^ Long.MIN_VALUE;
  }

  long raiseDeadline(int word, long deadline) {
    long latest = Math.max(deadline(word), deadline);
    set(word, latest ^ Long.MIN_VALUE);
    return latest;
  }
}
