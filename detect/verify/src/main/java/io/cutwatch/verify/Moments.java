package io.cutwatch.verify;

import static io.cutwatch.history.HistoryFormat.DAMAGE;

import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * Gives any {@link Moment} of one history, from bookmarks that it leaves as it reads on. They thin
 * out with distance from the furthest point read, so they are few, and questions that come roughly
 * in order of time cost about one pass in all.
 */
final class Moments {
  private static final int MIN_SPACING_BYTES = 256;

  /** So that copying what was heard costs less than reading up to the next bookmark. */
  private static final int SPACING_BYTES_PER_PEER = 2;

  /** Every nth bookmark is kept for a distance of this many times n. */
  private static final int DENSITY = 4;

  /** With more histories it keeps half as many, since each has more peers too. */
  private static final int FEW_HISTORIES = 1_000;

  private record Bookmark(long number, HistoryCursor.Place place, Moment moment) {}

  final HistoryBytes tape;
  private final List<Bookmark> bookmarks = new ArrayList<>();
  private @Nullable HostClock clock;
  private @Nullable String process;
  private long bookmarksMade;
  private long nextBookmarkOffset = MIN_SPACING_BYTES;

  private final int density;

  Moments(HistoryBytes tape, int histories) {
    density = histories <= FEW_HISTORIES ? DENSITY : DENSITY / 2;
    this.tape = tape;
  }

  long heapBytes() {
    return tape.heapBytes() + (long) Long.BYTES * bookmarks.size() * tape.peers.size();
  }

  HostClock clock() {
    clock = clock == null ? HostClock.of(tape) : clock;
    return clock;
  }

  /** Empty if nothing of the history is stored. */
  String process() {
    if (process == null) {
      var opening = new HistoryCursor(tape, null);
      process = opening.hasRecord() ? opening.record.text() : "";
    }
    return process;
  }

  Moment at(long time) {
    Bookmark from = latestBefore(time);
    HistoryCursor cursor = new HistoryCursor(tape, from == null ? null : from.place);
    Moment moment = from == null ? new Moment() : from.moment.copy();
    for (; moment.include(cursor, time); cursor.next()) {
      if (cursor.offset() >= nextBookmarkOffset) {
        leaveBookmark(cursor, moment);
      }
    }
    moment.closeAt(cursor, time);
    return moment;
  }

  Optional<Past.Doubt> lastTrimmedDoubt() {
    Past.Doubt last = null;
    var cursor = new HistoryCursor(tape, null);
    for (; cursor.hasRecord() && cursor.record.position() <= tape.trimmedEvents; cursor.next()) {
      if (cursor.type() == DAMAGE) {
        last = new Past.Doubt(tape.history, cursor.record.time(), cursor.record.wall());
      }
    }
    return Optional.ofNullable(last);
  }

  private @Nullable Bookmark latestBefore(long time) {
    int index = bookmarks.size() - 1;
    while (index >= 0 && bookmarks.get(index).place.time() >= time) {
      index--;
    }
    return index < 0 ? null : bookmarks.get(index);
  }

  private void leaveBookmark(HistoryCursor cursor, Moment moment) {
    bookmarks.add(new Bookmark(++bookmarksMade, cursor.place(), moment.copy()));
    bookmarks.removeIf(
        old -> bookmarksMade - old.number >= density * Long.lowestOneBit(old.number));
    nextBookmarkOffset =
        cursor.offset() + Math.max(MIN_SPACING_BYTES, SPACING_BYTES_PER_PEER * tape.peers.size());
  }
}
