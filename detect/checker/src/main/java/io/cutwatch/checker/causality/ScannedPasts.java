package io.cutwatch.checker.causality;

import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * What the last few long searches found. A cone that has one of their points need not scan its past
 * again, so all searches across a lagging hop together read each record about once. All shards of a
 * checker share them, so this is thread-safe.
 */
public final class ScannedPasts {
  private static final int KEPT = 8;

  /** The past of one point, in which no receive after the floor leads beyond what was reached. */
  static final class Past {
    final long floor;
    private final int timeline;
    private final long time;
    private final long[] reached;

    /** {@code reached} has the latest time of each timeline that was found in that past. */
    Past(int timeline, long time, long[] reached, long floor) {
      this.timeline = timeline;
      this.time = time;
      this.reached = reached;
      this.floor = floor;
    }

    private long covers(long least, long most) {
      return Math.max(0, Math.min(time, most) - Math.max(floor, least));
    }

    long reached(int other) {
      return other < reached.length ? reached[other] : 0;
    }
  }

  /** The least lately used first. */
  private final List<Past> pasts = new ArrayList<>();

  /** It takes the place of those that it was built on, as far as it has got beyond their points. */
  synchronized void add(Past past, @Nullable Past borrowed) {
    pasts.removeIf(
        other ->
            other == borrowed
                ? past.floor < other.time
                : other.timeline == past.timeline && other.time == past.time);
    if (pasts.size() == KEPT) {
      pasts.remove(0);
    }
    pasts.add(past);
  }

  /**
   * Of those whose points a cone has reached, the one that has most of the time between these two.
   *
   * @param borrowed is returned unless another has more
   */
  synchronized @Nullable Past bestFor(
      long[] reached, long floor, long top, @Nullable Past borrowed) {
    Past best = borrowed;
    for (Past past : pasts) {
      if (past.covers(floor, top) > (best == null ? 0 : best.covers(floor, top))
          && reached[past.timeline] >= past.time) {
        best = past;
      }
    }
    if (best != borrowed && pasts.remove(best)) {
      pasts.add(best);
    }
    return best;
  }
}
