package io.cutwatch.verify;

import io.cutwatch.history.HistoryDecoder;
import io.cutwatch.history.PeerNumbers;
import io.cutwatch.model.Clocks;
import java.util.ArrayList;
import java.util.List;
import org.agrona.collections.Hashing;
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

  /** By the place that {@link #numbers} gives a peer, its place in {@link #peers}. */
  private final IntArrayList peerPlaces = new IntArrayList();

  final List<String> flags = new ArrayList<>();

  /** An open hash table of one more than each place. A map would take eight times the heap. */
  private int[] placesById = new int[2];

  private PeerNumbers numbers = PeerNumbers.ALL_KEPT;
  private int placeOfTheForgotten;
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

  int peerCount() {
    return peerPlaces.size() + numbers.forgotten();
  }

  /** The place in {@link #peers}. */
  int placeOf(int number) {
    int kept = numbers.placeOf(number);
    return kept == PeerNumbers.FORGOTTEN ? placeOfTheForgotten : peerPlaces.getInt(kept);
  }

  /** A stamp of a forgotten process tells of nothing that is kept, and nor does a history's own. */
  void addPeers(long id, long skipped) {
    if (skipped == 0) {
      peerPlaces.addInt(placeFor(id));
    } else {
      numbers = numbers.skipping(peerPlaces.size(), skipped);
      placeOfTheForgotten = placeFor(history);
    }
  }

  private int placeFor(long id) {
    if (2 * peers.size() >= placesById.length) {
      placesById = new int[2 * placesById.length];
      for (int place = 0; place < peers.size(); place++) {
        placesById[slotOf(peers.getLong(place))] = place + 1;
      }
    }
    int slot = slotOf(id);
    if (placesById[slot] == 0) {
      peers.addLong(id);
      placesById[slot] = peers.size();
    }
    return placesById[slot] - 1;
  }

  private int slotOf(long id) {
    int mask = placesById.length - 1;
    int slot = Hashing.hash(id, mask);
    while (placesById[slot] != 0 && peers.getLong(placesById[slot] - 1) != id) {
      slot = (slot + 1) & mask;
    }
    return slot;
  }

  long heapBytes() {
    return window.bytes.length
        + (long) Long.BYTES * peers.size()
        + (long) Integer.BYTES * (peerPlaces.size() + placesById.length);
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
