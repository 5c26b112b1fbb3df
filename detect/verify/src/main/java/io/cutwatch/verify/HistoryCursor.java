package io.cutwatch.verify;

import static io.cutwatch.history.HistoryDecoder.INCOMPLETE;
import static io.cutwatch.history.HistoryFormat.FLAG;
import static io.cutwatch.history.HistoryFormat.MARK;
import static io.cutwatch.history.HistoryFormat.MARK_ALIVE;
import static io.cutwatch.history.HistoryFormat.PEER;

import io.cutwatch.history.CorruptHistoryException;
import io.cutwatch.history.HistoryDecoder;
import io.cutwatch.model.HistoryIds;
import org.jspecify.annotations.Nullable;

/** Walks forward over one stored history. */
final class HistoryCursor {
  /** All that a cursor needs to go on after some record. */
  record Place(
      long offset,
      boolean direct,
      long time,
      long position,
      long wall,
      int peers,
      int flags,
      boolean ended) {}

  private static final int RECEIVES_AT_ONCE = 32;

  /** Takes a receive from the sender with this place in {@link HistoryBytes#peers}. */
  interface Receiver {
    void heard(int peer, long heardAt, long sentAt);
  }

  final HistoryDecoder record = new HistoryDecoder();
  private final int[] senders = new int[RECEIVES_AT_ONCE];
  private final long[] times = new long[2 * RECEIVES_AT_ONCE];
  private final HistoryBytes tape;
  private byte[] bytes = {};
  private long windowOffset;
  private long windowEnd;
  private int peers;
  private int flags;
  private long timeBefore;
  private int type;
  private boolean ended;

  /** Starts on the record after this place, or with none, on the first. */
  HistoryCursor(HistoryBytes tape, @Nullable Place place) {
    this.tape = tape;
    if (place != null) {
      record.resume(place.direct, place.time, place.position, place.wall);
      windowOffset = place.offset;
      windowEnd = place.offset;
      peers = place.peers;
      flags = place.flags;
      ended = place.ended;
    }
    next();
  }

  /** Just after the present record. */
  long offset() {
    return windowOffset + record.offset();
  }

  Place place() {
    return new Place(
        offset(),
        record.direct(),
        record.time(),
        record.position(),
        record.wall(),
        peers,
        flags,
        ended);
  }

  /** False once the stored records are used up. The decoder then keeps its last numbers. */
  boolean hasRecord() {
    return type != INCOMPLETE;
  }

  int type() {
    return type;
  }

  /** The Lamport time as of the record before this one. */
  long timeBefore() {
    return timeBefore;
  }

  void next() {
    timeBefore = record.time();
    type = record.next();
    if (type == INCOMPLETE && windowEnd < tape.length) {
      refill();
      type = record.next();
    }
    if (type == PEER) {
      declarePeers(record.argument());
    } else if (type == FLAG && ++flags > tape.flags.size()) {
      tape.flags.add(record.text());
    }
    if (hasRecord()) {
      ended = type == MARK && record.argument() != MARK_ALIVE;
    }
  }

  private void declarePeers(long skipped) {
    if (peers == tape.peerCount()) {
      tape.addPeers(record.id(), skipped);
    }
    peers += (int) Math.max(1, skipped);
  }

  /**
   * On a receive: goes over most of those that follow it by this time, faster than {@link #next}.
   */
  void skipReceives(long time, Receiver receiver) {
    for (int count = RECEIVES_AT_ONCE; count == RECEIVES_AT_ONCE; ) {
      int from = record.offset();
      long timeAtFirst = record.time();
      count = record.nextReceives(0, peers, senders, times, 0, RECEIVES_AT_ONCE, time);
      if (count > 0 && times[2 * count - 2] > time) {
        record.resume(record.direct(), timeAtFirst, record.position(), record.wall());
        record.feed(bytes, from, bytes.length);
        count = record.nextReceives(peers, senders, times, 0, count - 1);
      }
      for (int i = 0; i < count; i++) {
        receiver.heard(tape.placeOf(senders[i]), times[2 * i], times[2 * i + 1]);
      }
    }
  }

  private void refill() {
    long offset = offset();
    HistoryBytes.Window window = tape.windowAt(offset);
    windowOffset = window.offset();
    windowEnd = window.end();
    bytes = window.bytes();
    record.feed(bytes, (int) (offset - windowOffset), bytes.length);
  }

  /** Whether the records are used up, and there will never be more. */
  boolean isFinal() {
    return !hasRecord() && ended && tape.finished;
  }

  /** The sender's place in {@link HistoryBytes#peers}. */
  int peer() {
    return tape.placeOf(declared(peers));
  }

  String flag() {
    return tape.flags.get(declared(flags));
  }

  private int declared(int count) {
    if (record.argument() >= count) {
      throw new CorruptHistoryException(
          "history " + HistoryIds.format(tape.history) + " uses a number that it never gave out");
    }
    return (int) record.argument();
  }
}
