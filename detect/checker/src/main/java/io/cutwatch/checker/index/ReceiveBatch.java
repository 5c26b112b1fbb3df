package io.cutwatch.checker.index;

import io.cutwatch.history.HistoryDecoder;

/**
 * The latest receives that a task has decoded, of timelines of one {@link Band}. They go into the
 * slab together, since one long loop costs far less than a short one for each history, and lets the
 * cache misses overlap.
 */
final class ReceiveBatch {
  /** Between two looks at the time and the block's size. */
  private static final int AT_ONCE = 64;

  static final int CAPACITY = 12 * AT_ONCE;

  /**
   * For each receive, a {@link PackedPoint} word of its receiver and then one of its sender. Until
   * it has {@link #nameSenders named the senders}, only their times.
   */
  final long[] pairs = new long[2 * CAPACITY];

  int size;

  /** Where each <em>run</em> ends, which is some receives of one history. */
  final int[] runEnds = new int[CAPACITY];

  int runs;

  /**
   * For each receive, the sender's number in the history plus the {@link Declarations#peerOffset}.
   */
  private final int[] peers = new int[CAPACITY];

  /** Whether it can take both of the next two calls. */
  boolean hasRoom() {
    return size + AT_ONCE < CAPACITY;
  }

  /** Reads as many ordinary receives as come next, up to a few dozen, or to this time. */
  void readSome(HistoryDecoder record, Declarations declared, long untilTime) {
    size =
        record.nextReceives(
            declared.peerOffset(),
            declared.peerCount(),
            peers,
            pairs,
            size,
            size + AT_ONCE,
            untilTime);
  }

  /** Adds the receive that was just read. */
  void add(HistoryDecoder record, Declarations declared) {
    peers[size] = declared.peerOffset() + declared.peer(record.argument());
    pairs[2 * size] = record.heardAt();
    pairs[2 * size++ + 1] = record.sentAt();
  }

  /** The next receive may be another history's. Returns the time of this one's last, or 0. */
  long endRun() {
    if (size == (runs == 0 ? 0 : runEnds[runs - 1])) {
      return 0;
    }
    runEnds[runs++] = size;
    return pairs[2 * size - 2];
  }

  /** Completes the {@link #pairs}, and notes in the band what was last heard from each peer. */
  void nameSenders(Band band, int firstTimeline) {
    long[] words = band.peers;
    for (int i = 0; i < size; i++) {
      int index = peers[i] & ((1 << Band.PEER_BITS) - 1);
      long before = words[index];
      long heard = (before ^ PackedPoint.time(before)) | pairs[2 * i + 1];
      // A probe records only news, so this is nearly always so.
      if (heard > before) {
        words[index] = heard;
      }
      pairs[2 * i] = PackedPoint.of(firstTimeline + (peers[i] >>> Band.PEER_BITS), pairs[2 * i]);
      pairs[2 * i + 1] = heard;
    }
  }

  /** Loads what {@link #nameSenders} needs into the processor's cache. The result means nothing. */
  long touch(Band band) {
    long sum = 0;
    for (int i = 0; i < size; i++) {
      sum += band.peers[peers[i] & ((1 << Band.PEER_BITS) - 1)];
    }
    return sum;
  }

  void clear() {
    size = 0;
    runs = 0;
  }
}
