package io.cutwatch.checker.index;

import io.cutwatch.checker.base.Base;
import io.cutwatch.checker.base.Forgotten;
import io.cutwatch.checker.scratch.Loader;
import io.cutwatch.checker.scratch.Saver;
import io.cutwatch.history.CorruptHistoryException;
import io.cutwatch.history.HistoryDecoder;
import io.cutwatch.history.PeerNumbers;
import java.util.Arrays;
import java.util.function.Supplier;

/**
 * Each timeline's {@link PeerNumbers}. The index leaves out a receive from a forgotten process: all
 * that its stamp can tell of is in the base's cut.
 */
final class ForgottenPeers {
  private final Supplier<Base> base;
  private final Forgotten forgotten;

  /** An encoder may replace one while a shard reads it. Either serves for what has been read. */
  private PeerNumbers[] byTimeline = {};

  /** By timeline, where its last skip ends. A snapshot may have skips of a pass that was ahead. */
  private long[] skippedThrough = {};

  ForgottenPeers(Supplier<Base> base) {
    this.base = base;
    forgotten = base.get().forgotten();
  }

  /** Call for each timeline in turn, while no task runs. */
  void add(int timeline) {
    if (!forgotten.isEmpty() && timeline == byTimeline.length) {
      byTimeline = Arrays.copyOf(byTimeline, 2 * timeline + 2);
      skippedThrough = Arrays.copyOf(skippedThrough, byTimeline.length);
      Arrays.fill(byTimeline, timeline, byTimeline.length, PeerNumbers.ALL_KEPT);
    }
  }

  PeerNumbers of(int timeline) {
    return timeline < byTimeline.length ? byTimeline[timeline] : PeerNumbers.ALL_KEPT;
  }

  boolean has(long history) {
    return forgotten.has(history);
  }

  /** The timeline's next numbers are forgotten, after so many that have places. */
  void skip(int timeline, int places, long count, long endOffset) {
    if (forgotten.isEmpty()) {
      throw new CorruptHistoryException("a record skips peers, though none was forgotten");
    }
    if (endOffset > skippedThrough[timeline]) {
      byTimeline[timeline] = byTimeline[timeline].skipping(places, count);
      skippedThrough[timeline] = endOffset;
    }
  }

  /** Refuses the OPEN of a history that a store with a very old disk may have brought back. */
  void requireNew(HistoryDecoder open) {
    if (forgotten.mayHaveUnnamed(open.wall()) && base.get().cutoff(open.id()).offset() == 0) {
      throw new CorruptHistoryException(
          "it is as old as processes that have been forgotten, and may be one");
    }
  }

  /** Refuses a stamp that no forgotten process can have made. */
  void requireOld(long sentAt) {
    if (sentAt > forgotten.latestTime()) {
      throw new CorruptHistoryException("it has heard from one that drew a forgotten process's id");
    }
  }

  void save(Saver out, int timeline) {
    int[] saved = of(timeline).toArray();
    out.put(saved, saved.length);
    if (saved.length > 0) {
      out.put(skippedThrough[timeline]);
    }
  }

  void load(Loader in, int timeline) {
    int[] saved = in.nextInts();
    if (saved.length > 0) {
      byTimeline[timeline] = PeerNumbers.of(saved);
      skippedThrough[timeline] = in.nextLong();
    }
  }
}
