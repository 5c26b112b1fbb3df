package io.cutwatch.verify;

import static io.cutwatch.history.HistoryDecoder.INCOMPLETE;
import static io.cutwatch.probe.internal.HistoryFormat.FLAG;
import static io.cutwatch.probe.internal.HistoryFormat.MARK;
import static io.cutwatch.probe.internal.HistoryFormat.MARK_ALIVE;
import static io.cutwatch.probe.internal.HistoryFormat.PEER;

import io.cutwatch.history.CorruptHistoryException;
import io.cutwatch.history.HistoryDecoder;
import io.cutwatch.model.HistoryIds;
import java.util.ArrayList;
import java.util.List;

/** Walks forward over one stored history, a buffer at a time. It starts on the first record. */
final class Cursor {
  /** Shared by the cursors on all histories, which a walk over a causal past has open at once. */
  private static final int ALL_BUFFERS_BYTES = 64 << 20;

  private static final int MAX_BUFFER_BYTES = 1 << 20;

  final HistoryDecoder record = new HistoryDecoder();
  private final StoredRun run;
  private final long history;
  private final long length;
  private final int bufferBytes;
  private final List<Long> peers = new ArrayList<>();
  private final List<String> flags = new ArrayList<>();
  private long bufferOffset;
  private long bufferEnd;
  private long timeBefore;
  private int type;
  private boolean ended;

  Cursor(StoredRun run, long history) {
    this.run = run;
    this.history = history;
    length = run.lengths().getOrDefault(history, 0L);
    int share = ALL_BUFFERS_BYTES / Math.max(1, run.lengths().size());
    bufferBytes = Math.min(MAX_BUFFER_BYTES, Math.max(HistoryDecoder.MAX_RECORD_BYTES, share));
    next();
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
    if (type == INCOMPLETE && bufferEnd < length) {
      refill();
      type = record.next();
    }
    if (type == PEER) {
      peers.add(record.id());
    } else if (type == FLAG) {
      flags.add(record.text());
    }
    if (hasRecord()) {
      ended = type == MARK && record.argument() != MARK_ALIVE;
    }
  }

  private void refill() {
    bufferOffset += record.offset();
    bufferEnd = Math.min(length, bufferOffset + bufferBytes);
    byte[] bytes = run.reader().read(history, bufferOffset, (int) (bufferEnd - bufferOffset));
    record.feed(bytes, 0, bytes.length);
  }

  /** Whether the records are used up, and there will never be more. */
  boolean isFinal() {
    return !hasRecord() && ended && run.finished();
  }

  long peer() {
    return declared(peers);
  }

  String flag() {
    return declared(flags);
  }

  private <T> T declared(List<T> table) {
    if (record.argument() >= table.size()) {
      throw new CorruptHistoryException(
          "history " + HistoryIds.format(history) + " uses a number that it never gave out");
    }
    return table.get((int) record.argument());
  }
}
