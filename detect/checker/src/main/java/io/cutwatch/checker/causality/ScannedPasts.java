package io.cutwatch.checker.causality;

import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * What the last few long searches found. A cone that has one of their points need not scan its past
 * again, so all searches across a lagging hop together read each record about once.
 */
final class ScannedPasts {
  private static final int KEPT = 4;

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

    long reached(int other) {
      return other < reached.length ? reached[other] : 0;
    }
  }

  /** The oldest first. */
  private final List<Past> pasts = new ArrayList<>();

  /** It takes the place of any that it was built on. */
  void add(Past past, @Nullable Past borrowed) {
    if (!pasts.remove(borrowed) && pasts.size() == KEPT) {
      pasts.remove(0);
    }
    pasts.add(past);
  }

  /**
   * Of those whose points a cone has reached, the one that has most of the time after the floor.
   */
  @Nullable Past bestFor(long[] reached, long floor) {
    Past best = null;
    long most = 0;
    for (Past past : pasts) {
      long covered = past.time - Math.max(floor, past.floor);
      if (covered > most && reached[past.timeline] >= past.time) {
        best = past;
        most = covered;
      }
    }
    return best;
  }
}
