package io.cutwatch.checker.index;

import static io.cutwatch.checker.index.RowLists.PLACE;
import static io.cutwatch.checker.index.RowLists.POSITION;
import static io.cutwatch.checker.index.RowLists.TIME;
import static io.cutwatch.checker.index.RowLists.WALL;

import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * Finds events in some pages. Its methods return null if those lack what is sought. A row's {@link
 * FlagFilter#markOf marks} are listed below its position, so a reader need not open the others.
 */
final class EventRows {
  /** Thousands of resting cursors may each hold a copy of events. */
  private static final int COPIED_WORDS = 16 * EventRow.TEXT;

  /** Bounds the work of one copy, of which its reader counts only the events that it gets. */
  private static final int MOST_ROWS = 32;

  private static final int MARK_BITS = Character.SIZE;
  private static final long[] NO_WORDS = {};

  final RowLists lists;
  private final PageRing ring;

  EventRows(PageRing ring) {
    this.ring = ring;
    lists = new RowLists(ring, WALL);
  }

  /** The word that a row's entry has for its position. */
  static long positionWord(long position, int marks) {
    return position << MARK_BITS | marks;
  }

  void startAfter(int timeline, long time, long position, long wall) {
    lists.add(timeline, time, PageRing.GONE, positionWord(position, 0), wall);
  }

  /** At a history's last entry by this time, or at a SKIP with the state after that. */
  @Nullable EventRow stateBy(int timeline, long time, long openedWall) {
    long row = lists.firstAbove(timeline, TIME, time);
    if (row < lists.end(timeline)) {
      if (!has(timeline, row)) {
        return null;
      }
      EventRow later = open(timeline, row);
      if (later.time() <= time) {
        return later.toLastBy(time);
      }
    }
    if (has(timeline, --row)) {
      return open(timeline, row).toLastBy(time);
    }
    long reached = lists.get(timeline, row, TIME);
    return EventRow.ofState(
        reached,
        lists.get(timeline, row, POSITION) >>> MARK_BITS,
        reached == 0 ? openedWall : lists.get(timeline, row, WALL));
  }

  private boolean has(int timeline, long row) {
    return ring.has(lists.get(timeline, row, PLACE));
  }

  private EventRow open(int timeline, long row) {
    long place = lists.get(timeline, row, PLACE);
    return EventRow.at(ring.frame(place), PageRing.offset(place));
  }

  /**
   * A copy of a few of a history's entries beyond this position. Of the changes that the filter
   * does not admit, it may have only the last that was looked at.
   */
  @Nullable EventRow copyBeyond(int timeline, long position, FlagFilter filter) {
    long first = lists.firstAbove(timeline, POSITION, ((position + 1) << MARK_BITS) - 1);
    int rows = (int) Math.min(MOST_ROWS, lists.end(timeline) - first);
    if (rows == 0 || !has(timeline, first)) {
      return null;
    }
    long wanted = 1L << (rows - 1);
    for (int i = 0; i < rows; i++) {
      wanted |= filter.mayAdmit((int) lists.get(timeline, first + i, POSITION)) ? 1L << i : 0;
    }
    long[] copy = NO_WORDS;
    int copied = 0;
    while (wanted != 0 && 2 * copied < COPIED_WORDS) {
      // In a loop of their own, the rows' cache misses overlap.
      int words = 0;
      long later = wanted;
      for (; later != 0 && words < COPIED_WORDS; later &= later - 1) {
        long place = lists.get(timeline, first + Long.numberOfTrailingZeros(later), PLACE);
        words += (int) ring.frame(place)[PageRing.offset(place)];
      }
      copy = copied + words > copy.length ? Arrays.copyOf(copy, copied + words) : copy;
      for (; wanted != later; wanted &= wanted - 1) {
        int row = Long.numberOfTrailingZeros(wanted);
        EventRow entries = open(timeline, first + row).toFirstBeyond(position);
        copied = entries.copyAdmitted(filter, copy, copied, row == rows - 1);
      }
    }
    return new EventRow(copy, 0, copied);
  }
}
