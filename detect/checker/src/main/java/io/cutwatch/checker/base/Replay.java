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

/** Reads one history forward, and keeps its tables. The getters describe the last record read. */
final class Replay {
  final HistoryDecoder record = new HistoryDecoder();
  final LongArrayList peers = new LongArrayList();
  final List<String> flags = new ArrayList<>();

  private final HistorySource source;
  private final long history;
  private final long length;
  private final byte[] buffer;
  private long bufferOffset;
  private long bufferEnd;
  private int type;

  Replay(HistorySource source, long history, long length, int bufferBytes) {
    this.source = source;
    this.history = history;
    this.length = length;
    buffer = new byte[(int) Math.min(length, bufferBytes)];
  }

  /** As {@link HistoryDecoder#next}, but INCOMPLETE only at the end. */
  int next() {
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
    return new FlagKind(flags.get((int) record.argument()), type >= RAISE_KEY);
  }

  /** Empty for a flag without keys. */
  String key() {
    return type >= RAISE_KEY ? record.key() : "";
  }
}
