package io.cutwatch.checker.match.elimination;

import io.cutwatch.checker.causality.Starts;
import io.cutwatch.checker.causality.TimedPoint;
import java.util.List;

/** One way in which something unknown could undo a match that the records show. */
interface Hazard {
  /** One interval for each part, none of which is known to have ended too soon. */
  record Heads(List<? extends Intervals> parts, Starts starts) {
    List<TimedPoint> timedStarts() {
      return parts.stream().map(Intervals::timedStart).toList();
    }
  }

  /** Empty if this hazard leaves the match proved. It changes no head, and names no gap. */
  List<Obstacle> examine(Heads heads);

  /** Whether to ask even if the heads must wait anyway, since a head may then go at once. */
  default boolean isUrgent() {
    return false;
  }
}
