package io.cutwatch.checker.index;

import static io.cutwatch.checker.index.PackedReceive.AGE_BITS;
import static io.cutwatch.checker.index.PackedReceive.MAX_ROW;

import org.agrona.collections.LongArrayList;

/**
 * Writes one task's part of a slab: the receives and events of the histories that it decodes. What
 * concerns the senders waits for the {@link TransposeTask}s.
 */
final class SlabWriter {
  final ReceivesBySender bySender = new ReceivesBySender();

  final Slabs slabs;

  private final ChunkRing.Writer out;
  private final long[] packed = new long[ReceiveBatch.CAPACITY];

  /**
   * For each history that has grown, a {@link PackedPoint} word with the time that it has reached.
   */
  private final LongArrayList reached = new LongArrayList();

  SlabWriter(Slabs slabs, ChunkRing.Writer out) {
    this.slabs = slabs;
    this.out = out;
  }

  /** As {@link Directory#touch}. */
  long touch(int timeline) {
    return slabs.byReceiver.touch(timeline) + slabs.events.directory.touch(timeline);
  }

  void beginPass() {
    out.beginPass();
    bySender.beginPass();
  }

  /** Adds receives whose senders have been named, and clears the batch. */
  void addReceives(ReceiveBatch batch) {
    long[] pairs = batch.pairs;
    boolean lagsFit = pack(pairs, 0, batch.size, AGE_BITS);
    for (int run = 0, from = 0; run < batch.runs; from = batch.runEnds[run++]) {
      int to = batch.runEnds[run];
      boolean fits =
          lagsFit && PackedReceive.fits(0, pairs[2 * to - 2] - pairs[2 * from], AGE_BITS);
      for (int first = from; first < to; first += MAX_ROW) {
        if (fits) {
          addRow(pairs, first, Math.min(to, first + MAX_ROW), AGE_BITS);
        } else {
          addWideRow(pairs, first, Math.min(to, first + MAX_ROW));
        }
      }
      slabs.landmarks.heard(pairs, from, to);
    }
    bySender.add(pairs, batch.size);
    batch.clear();
  }

  /** Returns whether all their lags fit. */
  private boolean pack(long[] pairs, int from, int to, int ageBits) {
    long lags = 0;
    for (int i = from; i < to; i++) {
      long lag = PackedPoint.time(pairs[2 * i] - pairs[2 * i + 1]);
      lags |= lag;
      packed[i] =
          PackedReceive.of(PackedPoint.timeline(pairs[2 * i + 1]), lag, pairs[2 * i], ageBits);
    }
    return PackedReceive.fits(lags, 0, ageBits);
  }

  /** Halves the row until it fits, as one receive always does. */
  private void addWideRow(long[] pairs, int from, int to) {
    int ageBits = Long.SIZE - Long.numberOfLeadingZeros(pairs[2 * to - 2] - pairs[2 * from]);
    if (pack(pairs, from, to, ageBits)) {
      addRow(pairs, from, to, ageBits);
    } else {
      addWideRow(pairs, from, (from + to) >>> 1);
      addWideRow(pairs, (from + to) >>> 1, to);
    }
  }

  private void addRow(long[] pairs, int from, int to, int ageBits) {
    long last = pairs[2 * to - 2];
    long place = out.put(packed, from, to - from, PackedReceive.shape(to - from, ageBits));
    slabs.byReceiver.add(PackedPoint.timeline(last), PackedPoint.time(last), place, out);
  }

  /** Adds a history's next events, and clears the draft. */
  void addEvents(int timeline, EventRowDraft draft) {
    long place = out.put(draft.words, 0, draft.length(), draft.length());
    slabs.events.directory.add(timeline, draft.time(), place, draft.position(), draft.wall(), out);
    draft.clear();
  }

  /** All of the history's records up to this time have been added, or will be in this pass. */
  void reach(int timeline, long time) {
    reached.addLong(PackedPoint.of(timeline, time));
  }

  /** Call for every writer, on one thread, before any {@link TransposeTask} runs. */
  void publishProgress() {
    for (int i = 0; i < reached.size(); i++) {
      long point = reached.getLong(i);
      slabs.frontier.readThrough(PackedPoint.timeline(point), PackedPoint.time(point));
    }
    reached.clear();
  }
}
