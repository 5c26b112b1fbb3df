package io.cutwatch.checker.base;

import static io.cutwatch.probe.internal.HistoryFormat.FLAG;
import static io.cutwatch.probe.internal.HistoryFormat.LOWER_KEY;
import static io.cutwatch.probe.internal.HistoryFormat.PEER;
import static io.cutwatch.probe.internal.HistoryFormat.RAISE;
import static io.cutwatch.probe.internal.HistoryFormat.RAISE_KEY;

import io.cutwatch.checker.HistorySource;
import io.cutwatch.history.CorruptHistoryException;
import io.cutwatch.history.HistoryDecoder;
import java.util.ArrayList;
import java.util.List;
import org.agrona.collections.LongArrayList;
import org.jspecify.annotations.Nullable;

/** Reads one history forward, and keeps its tables. The getters describe the last record read. */
final class Replay {
  /** Is shown receives in order, until it declines one. */
  @FunctionalInterface
  interface Receives {
    boolean passes(int peer, long heardAt, long sentAt);
  }

  private static final int RECEIVES_AT_ONCE = 32;

  final HistoryDecoder record = new HistoryDecoder();
  final LongArrayList peers = new LongArrayList();
  final List<String> flags = new ArrayList<>();

  private final HistorySource source;
  private final long history;
  private final long length;
  private final byte[] buffer;
  private final int[] senders = new int[RECEIVES_AT_ONCE];
  private final long[] times = new long[2 * RECEIVES_AT_ONCE];

  /** For each of the flags, its plain kind and then its keyed one. */
  private final List<FlagKind> kinds = new ArrayList<>();

  private @Nullable String key;
  private long bufferOffset;
  private long bufferEnd;
  private int type;

  Replay(HistorySource source, long history, long length, int bufferBytes) {
    this.source = source;
    this.history = history;
    this.length = length;
    buffer = new byte[(int) Math.min(length, bufferBytes)];
  }

  /** Of bytes that are at hand. */
  static Replay of(byte[] bytes) {
    HistorySource source = (id, at, into, size) -> System.arraycopy(bytes, (int) at, into, 0, size);
    return new Replay(source, 0, bytes.length, bytes.length);
  }

  /**
   * Passes over receives, several times faster than {@link #next}, which must read any that it
   * leaves. Of the getters, only the time and the offset follow it.
   */
  void skip(Receives receives) {
    for (int passed = RECEIVES_AT_ONCE; passed == RECEIVES_AT_ONCE; ) {
      int from = record.offset();
      long time = record.time();
      int count = record.nextReceives(peers.size(), senders, times, 0, RECEIVES_AT_ONCE);
      passed = 0;
      while (passed < count
          && receives.passes(senders[passed], times[2 * passed], times[2 * passed + 1])) {
        passed++;
      }
      if (passed < count) {
        record.resume(record.direct(), time, record.position(), record.wall());
        record.feed(buffer, from, (int) (bufferEnd - bufferOffset));
        record.nextReceives(peers.size(), senders, times, 0, passed);
      }
    }
  }

  /** As {@link HistoryDecoder#next}, but INCOMPLETE only at the end. */
  int next() {
    key = null;
    type = record.next();
    if (type == HistoryDecoder.INCOMPLETE && bufferEnd < length) {
      bufferOffset = offset();
      bufferEnd = Math.min(length, bufferOffset + buffer.length);
      source.read(history, bufferOffset, buffer, (int) (bufferEnd - bufferOffset));
      record.feed(buffer, 0, (int) (bufferEnd - bufferOffset));
      type = record.next();
    }
    if (type == HistoryDecoder.HEARD || isChange()) {
      if (record.argument() >= (type == HistoryDecoder.HEARD ? peers.size() : flags.size())) {
        throw new CorruptHistoryException("a record uses a peer or flag that was never declared");
      }
    } else if (type == PEER) {
      peers.addLong(record.id());
    } else if (type == FLAG) {
      flags.add(record.text());
      kinds.add(new FlagKind(record.text(), false));
      kinds.add(new FlagKind(record.text(), true));
    }
    return type;
  }

  /** The first byte after the record. */
  long offset() {
    return bufferOffset + record.offset();
  }

  boolean isChange() {
    return type >= RAISE && type <= LOWER_KEY;
  }

  boolean raises() {
    return type == RAISE || type == RAISE_KEY;
  }

  FlagKind flag() {
    return kinds.get(2 * (int) record.argument() + (type >= RAISE_KEY ? 1 : 0));
  }

  /** Empty for a flag without keys. */
  String key() {
    if (key == null) {
      key = type >= RAISE_KEY ? record.key() : "";
    }
    return key;
  }
}
