package io.cutwatch.checker.base;

import static io.cutwatch.history.HistoryFormat.FLAG;
import static io.cutwatch.history.HistoryFormat.LOWER_KEY;
import static io.cutwatch.history.HistoryFormat.NOTE;
import static io.cutwatch.history.HistoryFormat.PEER;
import static io.cutwatch.history.HistoryFormat.RAISE;
import static io.cutwatch.history.HistoryFormat.RAISE_KEY;

import io.cutwatch.checker.HistorySource;
import io.cutwatch.history.CorruptHistoryException;
import io.cutwatch.history.HistoryDecoder;
import io.cutwatch.history.HistoryFormat;
import io.cutwatch.history.PeerNumbers;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import org.agrona.collections.IntArrayList;
import org.agrona.collections.LongArrayList;
import org.jspecify.annotations.Nullable;

/** Reads one history forward, and keeps its tables. The getters describe the last record read. */
final class Replay {
  private static final int RECEIVES_AT_ONCE = 32;

  final HistoryDecoder record = new HistoryDecoder();

  /** By their places, the ids of the peers, and their numbers. */
  final LongArrayList peers = new LongArrayList();

  final IntArrayList peerNumbers = new IntArrayList();
  final List<String> flags = new ArrayList<>();

  /** For each of the flags, the argument of its record. */
  final LongArrayList shapes = new LongArrayList();

  private final HistorySource source;
  private final long history;

  private final byte[] buffer;
  private final int[] senders = new int[RECEIVES_AT_ONCE];
  private final long[] times = new long[2 * RECEIVES_AT_ONCE];

  /** For each of the flags, its plain kind and then its keyed one. */
  private final List<FlagKind> kinds = new ArrayList<>();

  private PeerNumbers numbers = PeerNumbers.ALL_KEPT;
  private @Nullable String key;
  private long bufferOffset;
  private long bufferEnd;
  private int type;
  private long end;
  private long lastTime = Long.MAX_VALUE;
  private long limitedFrom;

  // The decoder's state after the last record that was no note.
  private long wholeOffset;
  private long wholeTime;
  private long wholePosition;
  private long wholeWall;

  Replay(HistorySource source, long history, long length, byte[] buffer) {
    this.source = source;
    this.history = history;
    end = length;
    this.buffer = buffer;
  }

  /** Of bytes that are at hand. */
  static Replay of(byte[] bytes) {
    HistorySource source = (id, at, into, size) -> System.arraycopy(bytes, (int) at, into, 0, size);
    return new Replay(source, 0, bytes.length, new byte[bytes.length]);
  }

  /** The names of the flags that these bytes declare, by number. */
  static List<String> flagsOf(byte[] bytes) {
    Replay replay = of(bytes);
    while (replay.next() != HistoryDecoder.INCOMPLETE) {
      replay.skipReceives(new BitSet());
    }
    return replay.flags;
  }

  static boolean raisesAKey(byte[] bytes) {
    var record = new HistoryDecoder();
    record.feed(bytes, 0, bytes.length);
    int type = record.next();
    while (type != RAISE_KEY && type != HistoryDecoder.INCOMPLETE) {
      type = record.next();
    }
    return type == RAISE_KEY;
  }

  /** Beyond this offset, the history ends before the first record that is later than the time. */
  void limit(long fromOffset, long time) {
    limitedFrom = fromOffset;
    lastTime = time;
  }

  /**
   * Passes over receives, several times faster than {@link #next}, which must read any that it
   * leaves. Of the getters, only the time and the offset follow it.
   *
   * @param wanted it stops at a receive from a peer with one of these places
   */
  void skipReceives(BitSet wanted) {
    for (int passed = RECEIVES_AT_ONCE; passed == RECEIVES_AT_ONCE && type != NOTE; ) {
      int from = record.offset();
      long time = record.time();
      int count = record.nextReceives(peerCount(), senders, times, 0, RECEIVES_AT_ONCE);
      passed = count == 0 || (wanted.isEmpty() && times[2 * count - 2] <= lastTime) ? count : 0;
      while (passed < count && times[2 * passed] <= lastTime && !isAmong(senders[passed], wanted)) {
        passed++;
      }
      if (passed < count) {
        record.resume(record.direct(), time, record.position(), record.wall());
        record.feed(buffer, from, (int) (bufferEnd - bufferOffset));
        record.nextReceives(peerCount(), senders, times, 0, passed);
      }
    }
  }

  private boolean isAmong(int peer, BitSet places) {
    int place = numbers.placeOf(peer);
    return place != PeerNumbers.FORGOTTEN && places.get(place);
  }

  /** How many numbers the history has given to peers. */
  int peerCount() {
    return peers.size() + numbers.forgotten();
  }

  /** The place of a receive's sender, or {@link PeerNumbers#FORGOTTEN}. */
  int sender() {
    return numbers.placeOf((int) record.argument());
  }

  /** As {@link HistoryDecoder#next}, but INCOMPLETE only at the end. */
  int next() {
    key = null;
    if (type != NOTE) {
      wholeOffset = offset();
      wholeTime = record.time();
      wholePosition = record.position();
      wholeWall = record.wall();
    }
    type = record.next();
    if (type == HistoryDecoder.INCOMPLETE && bufferEnd < end) {
      bufferOffset = offset();
      bufferEnd = Math.min(end, bufferOffset + buffer.length);
      source.read(history, bufferOffset, buffer, (int) (bufferEnd - bufferOffset));
      record.feed(buffer, 0, (int) (bufferEnd - bufferOffset));
      type = record.next();
    }
    if (isBeyondLimit()) {
      endAtLastWholeRecord();
    } else if (type == HistoryDecoder.HEARD || isChange()) {
      if (record.argument() >= (type == HistoryDecoder.HEARD ? peerCount() : flags.size())) {
        throw new CorruptHistoryException("a record uses a peer or flag that was never declared");
      }
    } else if (type == PEER && record.argument() > 0) {
      numbers = numbers.skipping(peers.size(), record.argument());
    } else if (type == PEER) {
      peerNumbers.addInt(peerCount());
      peers.addLong(record.id());
    } else if (type == FLAG) {
      flags.add(record.text());
      shapes.addLong(record.argument());
      kinds.add(new FlagKind(record.text(), false));
      kinds.add(new FlagKind(record.text(), true));
    }
    return type;
  }

  private boolean isBeyondLimit() {
    long time = type == HistoryDecoder.HEARD ? record.heardAt() : record.time();
    boolean loneNote = type == HistoryDecoder.INCOMPLETE && offset() > wholeOffset;
    return loneNote || (time > lastTime && offset() > limitedFrom);
  }

  /** A note stays with its event. */
  private void endAtLastWholeRecord() {
    type = HistoryDecoder.INCOMPLETE;
    end = wholeOffset;
    bufferOffset = wholeOffset;
    bufferEnd = wholeOffset;
    record.resume(record.direct(), wholeTime, wholePosition, wholeWall);
    record.feed(buffer, 0, 0);
  }

  /** The first byte after the record. */
  long offset() {
    return bufferOffset + record.offset();
  }

  boolean isChange() {
    return type >= RAISE && type <= LOWER_KEY;
  }

  /** Whether the change begins or ends one of several holds, and so leaves its flag true. */
  boolean isOfAFurtherHold() {
    return record.hasValue() && !HistoryFormat.isGaugeFlag(flag().name());
  }

  /** Whether the record stands, in a prelude, for values of a gauge that were left out. */
  boolean isOmission() {
    return raises() && !record.hasValue() && HistoryFormat.isGaugeFlag(flag().name());
  }

  boolean raises() {
    return type == RAISE || type == RAISE_KEY;
  }

  FlagKind flag() {
    return flagOf(kind());
  }

  FlagKind flagOf(int kind) {
    return kinds.get(kind);
  }

  /** A small number for the {@link #flag}, within this history. */
  int kind() {
    return 2 * (int) record.argument() + (type >= RAISE_KEY ? 1 : 0);
  }

  /** The key as a number, which is cheaper than its text; or {@link HistoryDecoder#TEXT_KEY}. */
  long keyNumber() {
    return type >= RAISE_KEY ? record.keyNumber() : HistoryDecoder.TEXT_KEY;
  }

  /** Empty for a flag without keys. */
  String key() {
    if (key == null) {
      key = type >= RAISE_KEY ? record.key() : "";
    }
    return key;
  }
}
