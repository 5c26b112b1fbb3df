package io.cutwatch.verify;

import io.cutwatch.history.HistoryDecoder;
import io.cutwatch.model.Clocks;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.agrona.collections.IntArrayList;
import org.agrona.collections.LongArrayList;

/** One stored history's bytes, and the names that its numbers stand for. Its cursors share it. */
final class HistoryBytes {
  /** For the windows on all histories, which a walk over a causal past has open at once. */
  private static final int ALL_WINDOWS_BYTES = 64 << 20;

  private static final int MIN_WINDOW_BYTES = 2 * HistoryDecoder.MAX_RECORD_BYTES;
  private static final int MAX_WINDOW_BYTES = 1 << 20;

  /** Some bytes of the history, from this offset. */
  record Window(long offset, byte[] bytes) {
    long end() {
      return offset + bytes.length;
    }
  }

  final long history;
  final long length;
  final long trimmedEvents;
  final boolean finished;
  final Clocks clocks;

  /** Each peer once, though a history may give one several numbers. */
  final LongArrayList peers = new LongArrayList();

  /** By peer number, the place in {@link #peers}. */
  final IntArrayList peerPlaces = new IntArrayList();

  final List<String> flags = new ArrayList<>();

  private final Map<Long, Integer> placesById = new HashMap<>();
  private final StoredRun.Reader reader;
  private final int windowBytes;
  private Window window = new Window(0, new byte[0]);

  HistoryBytes(StoredRun run, long history) {
    this.history = history;
    length = run.length(history);
    trimmedEvents = run.trimmedEvents(history);
    finished = run.finished();
    clocks = run.clocks();
    reader = run::read;
    int share = ALL_WINDOWS_BYTES / Math.max(1, run.lengths().size());
    windowBytes = Math.min(MAX_WINDOW_BYTES, Math.max(MIN_WINDOW_BYTES, share));
  }

  void addPeer(long id) {
    if (placesById.putIfAbsent(id, peers.size()) == null) {
      peers.addLong(id);
    }
    peerPlaces.add(placesById.get(id));
  }

  /** Holds the whole record at this offset, if the history does. */
  Window windowAt(long offset) {
    if (offset < window.offset
        || window.end() < Math.min(length, offset + HistoryDecoder.MAX_RECORD_BYTES)) {
      // The window starts early, as the next question is often about a slightly earlier time.
      long from = Math.max(0, offset - windowBytes / 8);
      int count = (int) Math.min(windowBytes, length - from);
      window = new Window(from, reader.read(history, from, count));
    }
    return window;
  }
}
