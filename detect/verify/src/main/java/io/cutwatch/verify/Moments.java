package io.cutwatch.verify;

import static io.cutwatch.history.HistoryFormat.DAMAGE;
import static io.cutwatch.history.HistoryFormat.SKIP;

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
  private static final int SPACING_BYTES_PER_PEER = 8;

  /** Every nth bookmark is kept for a distance of this many times n. */
  private static final int DENSITY = 4;

  /** With more histories it keeps half as many, since each has more peers too. */
  private static final int FEW_HISTORIES = 1_000;

  private record Bookmark(long number, HistoryCursor.Place place, Moment moment) {}

  /** The furthest point read, with what it has lately heard. */
  private final class Front implements HistoryCursor.Receiver {
    final HistoryCursor cursor;
    final Moment moment;
    final RecentReceives recent;

    /** No SKIP that it has passed leads to a later time. */
    long skippedTo;

    Front(@Nullable Bookmark from) {
      cursor = new HistoryCursor(tape, from == null ? null : from.place);
      moment = from == null ? new Moment() : from.moment.copy();
      skippedTo = from == null ? 0 : from.place.time();
      recent = new RecentReceives(from == null ? 0 : from.place.time() + 1, histories);
    }

    @Override
    public void heard(int peer, long heardAt, long sentAt) {
      moment.heard(peer, heardAt, sentAt);
      recent.heard(peer, heardAt, sentAt);
    }
  }

  static final long NOT_AT_HAND = -1;

  final HistoryBytes tape;
  private final int histories;
  private @Nullable Front front;

  /** An earlier time is reached from a bookmark. */
  private long frontTime;

  private final List<Bookmark> bookmarks = new ArrayList<>();
  private @Nullable HostClock clock;
  private @Nullable String process;
  private long bookmarksMade;
  private long nextBookmarkOffset = MIN_SPACING_BYTES;

  private final int density;

  Moments(HistoryBytes tape, int histories) {
    density = histories <= FEW_HISTORIES ? DENSITY : DENSITY / 2;
    this.tape = tape;
    this.histories = histories;
  }

  long heapBytes() {
    return tape.heapBytes()
        + (front == null ? 0 : front.recent.heapBytes())
        + Long.BYTES * (bookmarks.size() + 1L) * tape.peers.size();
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
    if (time >= frontTime) {
      Front furthest = readOnTo(time);
      Moment moment = furthest.moment.copy();
      moment.closeAt(furthest.cursor, time);
      return moment;
    }
    Bookmark from = latestBefore(time);
    HistoryCursor cursor = new HistoryCursor(tape, from == null ? null : from.place);
    Moment moment = from == null ? new Moment() : from.moment.copy();
    while (moment.include(cursor, time, moment)) {
      cursor.next();
    }
    moment.closeAt(cursor, time);
    return moment;
  }

  /**
   * Gives the receives up to this time that were sent from the floor on, and returns {@link
   * Moment#missingUpTo}. It returns {@link #NOT_AT_HAND} instead if that takes {@link #at}.
   */
  long replayRecent(long floor, long time, HistoryCursor.Receiver receiver) {
    Front furthest = readOnTo(Math.max(time, frontTime));
    boolean endsEarly = furthest.cursor.type() == SKIP || !furthest.cursor.hasRecord();
    if (!furthest.recent.hasAllSentFrom(floor)
        || furthest.skippedTo >= time
        || (endsEarly && furthest.cursor.timeBefore() < time)) {
      return NOT_AT_HAND;
    }
    furthest.recent.replay(floor, time, receiver);
    return furthest.moment.missingUpTo;
  }

  private Front readOnTo(long time) {
    Front moving = front == null ? new Front(latestBefore(Long.MAX_VALUE)) : front;
    // A corrupt record leaves it unusable, and must be met again by the next question.
    front = null;
    for (HistoryCursor cursor = moving.cursor;
        moving.moment.include(cursor, time, moving);
        cursor.next()) {
      moving.skippedTo = cursor.type() == SKIP ? cursor.record.time() : moving.skippedTo;
      if (cursor.offset() >= nextBookmarkOffset) {
        leaveBookmark(cursor, moving.moment);
        frontTime = Math.max(frontTime, cursor.record.time() + 1);
      }
    }
    front = moving;
    frontTime = time;
    return moving;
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
