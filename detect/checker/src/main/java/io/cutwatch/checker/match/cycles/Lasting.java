package io.cutwatch.checker.match.cycles;

import io.cutwatch.checker.match.elimination.WatchContext;
import io.cutwatch.model.Clocks;
import io.cutwatch.model.Clocks.Distance;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Until when the arcs of a ring must last, given the start of the one that closed it. The watch is
 * checked again whenever the run's clocks change.
 */
final class Lasting {
  private final Clocks clocks;

  /** What only a breach could make of the arcs is left to the {@link BreachedArcs}. */
  private final Clocks unbreached;

  private final long forMicros;
  private final @Nullable Long sinceMicros;

  Lasting(WatchContext watch) {
    clocks = watch.run().clocks();
    unbreached = new Clocks(clocks.toleranceMicros(), List.of(), clocks.jumps());
    forMicros = -watch.limits().slackMicros();
    sinceMicros = watch.assignment().spec().sinceMicros();
  }

  /** Whether an arc with these two times may be in any ring. */
  boolean mayBeLongEnough(long startWall, long mostWall) {
    return mostWall >= least(startWall, Distance.SAME_HOST)
        && mostWall >= leastForSince(Distance.APART);
  }

  /** An arc at this distance from the closer that ends before this is too short. */
  long least(long startWall, Distance distance) {
    return unbreached.earliest(startWall, forMicros, distance);
  }

  /** So is one that ends before this, in a ring that is so wide. */
  long leastForSince(Distance width) {
    return sinceMicros == null ? Long.MIN_VALUE : clocks.earliest(sinceMicros, 0, toNode(width));
  }

  /** In a ring that is so wide, arcs that last until this are long enough. */
  long enough(long startWall, Distance width) {
    return enough(clocks, startWall, width);
  }

  private long enough(Clocks by, long startWall, Distance width) {
    long lasted = by.latest(startWall, forMicros, width);
    return sinceMicros == null
        ? lasted
        : Math.max(lasted, by.latest(sinceMicros, 0, toNode(width)));
  }

  /** No later time could decide more. A breach that still lasts is not waited for. */
  long decidedAfter(long startWall) {
    long enough = enough(startWall, Distance.APART);
    return enough < Clocks.FOREVER ? enough : enough(unbreached, startWall, Distance.APART);
  }

  /** A node's time needs the tolerance only if the ring's own times do. */
  private static Distance toNode(Distance width) {
    return width == Distance.APART ? width : Distance.SAME_MACHINE;
  }
}
