package io.cutwatch.checker.match.keys;

import static io.cutwatch.checker.scratch.Scratch.NULL;

import io.cutwatch.checker.index.PackedPoint;
import io.cutwatch.checker.index.Thresholds;
import io.cutwatch.checker.scratch.Allocator;
import io.cutwatch.checker.scratch.Prefetch;
import io.cutwatch.checker.scratch.Scratch;
import io.cutwatch.checker.scratch.Scratch.Arena;
import io.cutwatch.history.HistoryDecoder;
import java.util.BitSet;

/**
 * Stores each group's {@link Turns}, and is a cursor that goes back through them. The latest is in
 * the group, earlier ones take a word each in its notes, and full notes move to a chunk that is
 * written in order.
 *
 * <pre>
 * in the group:    {@link PackedPoint latest holder and start};
 *                  turns so far, any of them leads, the latest leads, its end (0 if open)
 * notes or chunk:  turns that are covered, open earlier turns, a link for {@link Groups}; the cover;
 *                  earlier turns; the chunk before
 * earlier turn:    holder, leads, length + 1 (0 if open), time from its start to the next one's
 * </pre>
 */
final class TurnList {
  static final int WORDS = 2;
  private static final int LATEST = Groups.TURNS;
  private static final int STATE = Groups.TURNS + 1;

  private static final long LATEST_LEADS = 1L << HistoryDecoder.TIME_BITS;
  private static final long ANY_LEADS = LATEST_LEADS << 1;
  private static final int COUNT_SHIFT = HistoryDecoder.TIME_BITS + 2;
  private static final int COUNT_BITS = 12;

  private static final long ONE_OPEN = 1L << Groups.ADDRESS_BITS;
  private static final int COVERED_SHIFT = Groups.ADDRESS_BITS + COUNT_BITS;
  private static final int COVER = 1;
  private static final int FIRST_NOTE = 2;
  private static final int PER_CHUNK = 13;
  private static final int CHUNK_BEFORE = FIRST_NOTE + PER_CHUNK;
  private static final int CHUNK_WORDS = CHUNK_BEFORE + 1;

  /** Most keys that repeat at all do so only a few times, so their first notes are short. */
  private static final int PER_SHORT_NOTES = 4;

  // A turn that does not fit these goes into its track.
  private static final int DISTANCE_BITS = 27;
  private static final int LENGTH_BITS = HistoryDecoder.TIME_BITS - 1 - DISTANCE_BITS;
  private static final long LEADS = 1L << (DISTANCE_BITS + LENGTH_BITS);

  /** A holder that follows only on the wall clock may start at an earlier Lamport time. */
  private static final long LEAST_DISTANCE = -(1L << (DISTANCE_BITS - 1));

  private static final int UNREAD = -1;

  /** The starts are {@link PackedPoint} words. */
  record Copy(long[] starts, long[] ends, BitSet leading) {}

  private final Scratch scratch;
  private final Allocator space;
  private final Groups groups;

  /** Bounds the work that an overlap has to catch up on. */
  private final int maxCount;

  private final long maxLength;

  // The turn that the cursor is at.
  int holder;
  long start;
  long end;
  boolean leads;

  private long group;
  private long state;
  private int passed;
  private long chunk;
  private long note;
  private int openLeft;

  TurnList(Scratch scratch, Allocator space, Groups groups, Thresholds thresholds) {
    maxCount = 16 * thresholds.cap(1 << (COUNT_BITS - 4)) - 1;
    maxLength = 64L * thresholds.cap(1 << (LENGTH_BITS - 6)) - 1;
    this.scratch = scratch;
    this.space = space;
    this.groups = groups;
  }

  /**
   * Adds the addresses that a change will need, for the group at this offset in a row that was just
   * loaded. The last two arguments are bits.
   */
  static void expect(Prefetch rows, int row, int offset, long adds, long asks, Prefetch loads) {
    long notes = Groups.notesIn(rows.word(row, offset));
    long likely = rows.word(row, offset + STATE);
    long hasNotes = -notes >>> (Long.SIZE - 1);
    long walks = hasNotes & asks & ~likely >>> HistoryDecoder.TIME_BITS;
    long newest = notes + FIRST_NOTE + (countIn(likely) + PER_CHUNK - 1) % PER_CHUNK;
    loads.addIf(newest, (hasNotes & adds) | walks);
    loads.addIf(notes, walks);
  }

  /** False if the group has no turn. The methods without a group are about this one. */
  boolean toLatest(long newGroup) {
    openLeft = UNREAD;
    return (group == newGroup && passed == 0) ? count() > 0 : load(newGroup);
  }

  private boolean load(long newGroup) {
    group = newGroup;
    state = scratch.get(group + STATE);
    passed = 0;
    if (count() == 0) {
      return false;
    }
    long latest = scratch.get(group + LATEST);
    holder = PackedPoint.timeline(latest);
    start = PackedPoint.time(latest);
    end = PackedPoint.time(state);
    leads = (state & LATEST_LEADS) != 0;
    return true;
  }

  boolean toEarlier() {
    int number = count() - 2 - passed;
    if (number < 0) {
      return false;
    }
    if (passed++ == 0) {
      chunk = notes();
    } else if (number % PER_CHUNK == PER_CHUNK - 1) {
      chunk = scratch.get(chunk + CHUNK_BEFORE);
    }
    note = chunk + FIRST_NOTE + number % PER_CHUNK;
    long word = scratch.get(note);
    long length = (word & (LEADS - 1)) >>> DISTANCE_BITS;
    holder = PackedPoint.timeline(word);
    start -= LEAST_DISTANCE + (word & ((1L << DISTANCE_BITS) - 1));
    end = length == 0 ? 0 : start + length - 1;
    leads = (word & LEADS) != 0;
    return true;
  }

  boolean toLatestOpen(long newGroup) {
    return toLatest(newGroup) && (end == 0 || toEarlierOpen());
  }

  boolean toEarlierOpen() {
    openLeft = openLeft == UNREAD ? openNoted() : openLeft;
    if (openLeft == 0) {
      return false;
    }
    openLeft--;
    boolean more = toEarlier();
    while (more && end != 0) {
      more = toEarlier();
    }
    return more;
  }

  /** How many turns but the latest are open. */
  int openNoted() {
    return (state & LATEST_LEADS) != 0 || count() < 2
        ? 0
        : (int) (scratch.get(notes()) >>> Groups.ADDRESS_BITS) & ((1 << COUNT_BITS) - 1);
  }

  long point() {
    return PackedPoint.of(holder, start);
  }

  /** How far the cursor has gone back. */
  int passed() {
    return passed;
  }

  int count() {
    return countIn(state);
  }

  private static int countIn(long word) {
    return (int) (word >>> COUNT_SHIFT);
  }

  boolean anyLeads() {
    return (state & ANY_LEADS) != 0;
  }

  private long notes() {
    return groups.notes(group);
  }

  /** Ends the turn that the cursor is at, which is open, and returns true, if its length fits. */
  boolean end(long time) {
    if (passed == 0) {
      end = time;
      state |= time;
      scratch.set(group + STATE, state);
      return true;
    }
    long length = time - start + 1;
    boolean fits = length <= maxLength;
    if (fits) {
      scratch.set(note, scratch.get(note) | length << DISTANCE_BITS);
      scratch.set(notes(), scratch.get(notes()) - ONE_OPEN);
    }
    return fits;
  }

  /** Returns false, and adds nothing, if the turns so far must first go into tracks. */
  boolean add(long to, long point, long itsEnd, boolean itLeads) {
    if (toLatest(to) && !(count() < maxCount && noteLatest(PackedPoint.time(point)))) {
      return false;
    }
    long marks = itLeads ? LATEST_LEADS | ANY_LEADS : state & ANY_LEADS;
    scratch.set(group + LATEST, point);
    store((count() + 1L) << COUNT_SHIFT | marks | itsEnd);
    return true;
  }

  private void store(long newState) {
    scratch.set(group + STATE, newState);
    group = NULL;
  }

  private boolean noteLatest(long nextStart) {
    long length = end == 0 ? 0 : end - start + 1;
    long distance = nextStart - start - LEAST_DISTANCE;
    if (length > maxLength || distance >>> DISTANCE_BITS != 0) {
      return false;
    }
    int number = count() - 1;
    long notes = notesWithRoom(number);
    scratch.set(
        notes + FIRST_NOTE + number % PER_CHUNK,
        PackedPoint.of(holder, (leads ? LEADS : 0) | length << DISTANCE_BITS | distance));
    if (end == 0) {
      scratch.set(notes, scratch.get(notes) + ONE_OPEN);
    }
    return true;
  }

  private long notesWithRoom(int number) {
    long notes = notes();
    if (notes == NULL || number == PER_SHORT_NOTES) {
      long longer =
          space.allocate(Arena.NOTES, notes == NULL ? FIRST_NOTE + PER_SHORT_NOTES : CHUNK_WORDS);
      groups.setNotes(group, longer);
      scratch.copy(notes, longer, notes == NULL ? 0 : FIRST_NOTE + number);
      return longer;
    }
    if (number > 0 && number % PER_CHUNK == 0) {
      long full = space.allocate(Arena.TURNS, CHUNK_WORDS);
      scratch.copy(notes + FIRST_NOTE, full + FIRST_NOTE, CHUNK_WORDS - FIRST_NOTE);
      scratch.set(notes + CHUNK_BEFORE, full);
    }
    return notes;
  }

  /** A {@link PackedPoint} word, or 0, that follows the tracks and the {@link #covered} turns. */
  long cover() {
    long notes = notes();
    return notes == NULL ? 0 : scratch.get(notes + COVER);
  }

  int covered() {
    return (int) (scratch.get(notes()) >>> COVERED_SHIFT);
  }

  void setCover(long point, int covered) {
    if (point != 0 || cover() != 0) {
      long notes = notesWithRoom(0);
      long others = scratch.get(notes) & ((1L << COVERED_SHIFT) - 1);
      scratch.set(notes, (long) covered << COVERED_SHIFT | others);
      scratch.set(notes + COVER, point);
    }
  }

  /** For a group that has turns. */
  Copy copy(long of) {
    toLatest(of);
    var all = new Copy(new long[count()], new long[count()], new BitSet());
    for (int i = count() - 1; i >= 0; i--, toEarlier()) {
      all.starts[i] = point();
      all.ends[i] = end;
      all.leading.set(i, leads);
    }
    return all;
  }

  /** Call once the turns are in tracks. */
  void clear(long of) {
    toLatest(of);
    long notes = notes();
    if (notes != NULL) {
      setCover(covered() == count() ? cover() : 0, 0);
      scratch.set(notes, scratch.get(notes) & (ONE_OPEN - 1));
    }
    store(0);
  }
}
