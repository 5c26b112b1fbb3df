package io.cutwatch.checker.index;

import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** Finds events in some {@link Slabs}. Its methods return null if the slabs lack what is sought. */
final class EventRows {
  /** Thousands of resting cursors may each hold a copy of events. */
  private static final int COPIED_WORDS = 16 * EventRow.TEXT;

  /** Bounds the work of one copy, of which its reader counts only the events that it gets. */
  private static final int MOST_ROWS = 32;

  private static final long[] NO_WORDS = {};

  final Directory directory;
  private final ChunkRing ring;

  EventRows(ChunkRing ring) {
    this.ring = ring;
    directory = new Directory(ring, Directory.WALL);
  }

  /** At a history's last entry by this time, or at a SKIP with the state after that. */
  @Nullable EventRow stateBy(int timeline, long time, long openedWall) {
    long row = directory.firstAbove(timeline, Directory.TIME, time);
    var entry = new Directory.Entry();
    if (row < directory.rows(timeline)) {
      EventRow later = find(timeline, row, entry);
      if (later == null || later.time() <= time) {
        return later == null ? null : later.toLastBy(time);
      }
    }
    if (row == 0) {
      return EventRow.ofState(0, 0, openedWall);
    }
    EventRow earlier = find(timeline, row - 1, entry);
    return earlier == null
        ? EventRow.ofState(entry.time, entry.position, entry.wall)
        : earlier.toLastBy(time);
  }

  /** It fills in the row's entry even if the row is gone. */
  private @Nullable EventRow find(int timeline, long row, Directory.Entry entry) {
    directory.find(timeline, row, entry);
    return ring.has(entry.place) ? at(entry.place) : null;
  }

  private EventRow at(long place) {
    int start = ChunkRing.start(place);
    return new EventRow(ring.chunk(place), start, start + ChunkRing.shape(place));
  }

  /**
   * A copy of a few of a history's entries beyond this position. Of the changes that the filter
   * does not admit, it may have only the last that was looked at.
   */
  @Nullable EventRow copyBeyond(int timeline, long position, FlagFilter filter) {
    long row = directory.firstAbove(timeline, Directory.POSITION, position);
    long end = Math.min(directory.rows(timeline), row + MOST_ROWS);
    if (row == end) {
      return null;
    }
    long[] places = new long[(int) Math.min(COPIED_WORDS / EventRow.TEXT, end - row)];
    var entry = new Directory.Entry();
    long[] copy = NO_WORDS;
    int copied = 0;
    for (boolean more = true; more; ) {
      int rows = 0;
      int words = 0;
      for (; row < end && words < COPIED_WORDS; row++) {
        directory.find(timeline, row, entry);
        if (!ring.has(entry.place)) {
          return null;
        }
        places[rows++] = entry.place;
        words += ChunkRing.shape(entry.place);
      }
      if (copied + words > copy.length) {
        copy = Arrays.copyOf(copy, copy.length == 0 ? words : COPIED_WORDS + words);
      }
      // It is overwritten or unused, but the compiler keeps the loads, whose cache misses overlap.
      copy[copied] = ring.touch(places, rows, Integer.MAX_VALUE);
      for (int i = 0; i < rows; i++) {
        boolean last = row == end && i == rows - 1;
        copied = at(places[i]).toFirstBeyond(position).copyAdmitted(filter, copy, copied, last);
      }
      more = row < end && 2 * copied < COPIED_WORDS;
    }
    return new EventRow(copy, 0, copied);
  }
}
