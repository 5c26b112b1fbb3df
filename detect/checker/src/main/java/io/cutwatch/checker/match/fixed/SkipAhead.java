package io.cutwatch.checker.match.fixed;

import io.cutwatch.checker.causality.Starts;
import io.cutwatch.checker.index.Effort;
import io.cutwatch.checker.index.PackedPoint;
import io.cutwatch.checker.index.Timeline;
import io.cutwatch.checker.index.Watermark;
import io.cutwatch.checker.match.elimination.Elimination;
import io.cutwatch.checker.match.elimination.Intervals;
import io.cutwatch.checker.match.elimination.Shard;
import java.util.Arrays;
import java.util.List;
import java.util.function.LongConsumer;
import org.agrona.collections.LongArrayList;
import org.jspecify.annotations.Nullable;

/**
 * A quick way for a watch over many processes to get through history in which it does not hold.
 *
 * <p>Asking about every head's end means scanning nearly every record. But one part that does not
 * hold is enough to move on. So this search looks back only a little from the latest start, and
 * drops the ended heads of whoever it meets. Among many parts, one soon has a later start still, or
 * none yet. The records in between are never scanned.
 */
final class SkipAhead {
  /** The search gives up after so many turns of scanning, for each part, with no later start. */
  private static final int PATIENCE = 2;

  /** The search sweeps after so much effort, for each part, with no later start. */
  private static final int SWEEP_EFFORT = 8;

  private static final int DROP_EFFORT = 4;

  private final List<StreamedIntervals> parts;
  private final Elimination elimination;
  private final Effort effort;
  private final Watermark watermark;

  /** By timeline: its part, and a time before which that part's head does not end. */
  private final StreamedIntervals[] partOn;

  private final long[] leastEnds;
  private final LongArrayList met = new LongArrayList();
  private final LongConsumer meet = this::meet;
  private int turnsLeft;
  private long latestStart;
  private long sweepAt;
  private @Nullable StreamedIntervals starved;

  SkipAhead(Shard shard, List<StreamedIntervals> parts, Elimination elimination) {
    this.parts = parts;
    this.elimination = elimination;
    effort = shard.effort();
    watermark = shard.run().watermark();
    partOn = new StreamedIntervals[shard.run().all().size()];
    leastEnds = new long[partOn.length];
    Arrays.fill(leastEnds, Long.MAX_VALUE);
    for (StreamedIntervals part : parts) {
      partOn[part.timeline().number()] = part;
      leastEnds[part.timeline().number()] = 0;
    }
  }

  /**
   * Returns a part with no interval left; or null if it gave up, spent the allowed effort or, in no
   * hurry, {@link #lacksCauses}.
   */
  @Nullable Intervals run(boolean hurry) {
    Starts starts = elimination.starts();
    starved = null;
    while (starved == null && !effort.exhausted() && (hurry || !lacksCauses())) {
      if (starts.isCluttered()) {
        elimination.keepOnlyLatestStart(parts.size());
      }
      if (elimination.latestStart() > latestStart) {
        latestStart = elimination.latestStart();
        turnsLeft = PATIENCE * parts.size();
        sweepAt = sweepAt == 0 ? 0 : effort.total() + (long) SWEEP_EFFORT * parts.size();
      }
      if (effort.total() >= sweepAt) {
        sweep(starts);
      } else if (turnsLeft > 0 && starts.explore(meet)) {
        turnsLeft--;
      } else {
        break;
      }
      met.forEachOrderedLong(this::dropThrough);
      met.clear();
    }
    return starved;
  }

  /** Whether the latest start's causes are yet to be read. A search would go far, and in vain. */
  boolean lacksCauses() {
    Timeline latest = elimination.latestStarter();
    return latest != null
        && !watermark.isReadyButForLate(latest.number(), elimination.latestStart());
  }

  /** Others have searched the same cone, and it was not told whom they met. */
  void lostTrack() {
    sweepAt = 0;
  }

  /** Meets again whoever is in the cone. A head's end may have been read only since. */
  private void sweep(Starts starts) {
    for (StreamedIntervals part : parts) {
      meet(PackedPoint.of(part.timeline().number(), starts.reached(part.timeline())));
    }
    effort.spend(parts.size());
    sweepAt = effort.total() + (long) SWEEP_EFFORT * parts.size();
  }

  private void meet(long point) {
    int timeline = PackedPoint.timeline(point);
    if (timeline < leastEnds.length && PackedPoint.time(point) >= leastEnds[timeline]) {
      met.addLong(point);
    }
  }

  private void dropThrough(long point) {
    StreamedIntervals part = partOn[PackedPoint.timeline(point)];
    part.leapTowards(PackedPoint.time(point));
    while (part.findHead() && !part.isOpen() && part.end() <= PackedPoint.time(point)) {
      effort.spend(DROP_EFFORT);
      part.drop();
    }
    leastEnds[PackedPoint.timeline(point)] = part.end();
    if (!elimination.findHead(part) && !part.isPaused()) {
      starved = part;
    }
  }
}
