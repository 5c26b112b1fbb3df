package io.cutwatch.checker.index;

import org.jspecify.annotations.Nullable;

/** Finds events in some {@link Slabs}. Its methods return null if the slabs lack what is sought. */
final class EventRows {
  /** Thousands of resting cursors may each hold a copy of events. */
  private static final int COPIED_WORDS = 16 * EventRow.TEXT;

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
    int start = ChunkRing.start(entry.place);
    return ring.has(entry.place)
        ? new EventRow(ring.chunk(entry.place), start, start + ChunkRing.shape(entry.place))
        : null;
  }

  /** A copy of a few of a history's events, at the first entry beyond this position. */
  @Nullable EventRow copyBeyond(int timeline, long position) {
    long first = directory.firstAbove(timeline, Directory.POSITION, position);
    if (first == directory.rows(timeline)) {
      return null;
    }
    long[] places =
        new long[(int) Math.min(COPIED_WORDS / EventRow.TEXT, directory.rows(timeline) - first)];
    var entry = new Directory.Entry();
    int rows = 0;
    int words = 0;
    for (; rows < places.length && words < COPIED_WORDS; rows++) {
      directory.find(timeline, first + rows, entry);
      if (!ring.has(entry.place)) {
        return null;
      }
      places[rows] = entry.place;
      words += ChunkRing.shape(entry.place);
    }
    long[] copy = new long[words];
    // It is overwritten, but the compiler keeps the loads, whose cache misses overlap.
    copy[0] = ring.touch(places, rows, Integer.MAX_VALUE);
    for (int row = 0, at = 0; row < rows; at += ChunkRing.shape(places[row++])) {
      long place = places[row];
      System.arraycopy(ring.chunk(place), ChunkRing.start(place), copy, at, ChunkRing.shape(place));
    }
    return new EventRow(copy, 0, words).toFirstBeyond(position);
  }
}
