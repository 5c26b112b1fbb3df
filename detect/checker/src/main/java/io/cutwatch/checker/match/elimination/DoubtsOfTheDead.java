package io.cutwatch.checker.match.elimination;

import io.cutwatch.checker.causality.Answer;
import io.cutwatch.checker.causality.HiddenCauses;
import io.cutwatch.checker.causality.TimedPoint;
import io.cutwatch.checker.index.PackedPoint;
import io.cutwatch.checker.index.Timeline;

/** A process that heard of a start was alive at that start, and a missing stamp may hide that. */
final class DoubtsOfTheDead {
  private DoubtsOfTheDead() {}

  /**
   * Whether a doubt may have told a life of the start. Never YES.
   *
   * @param end the time of the restart that ended the life, or the first beyond its history
   */
  static Answer mayHaveHeard(WatchContext watch, Timeline dead, long end, TimedPoint start) {
    if (start.timeline() == dead || !dead.breaks().isTainted(end)) {
      return Answer.NO;
    }
    var hidden = new HiddenCauses(watch.run(), watch.handoffs().cones());
    // Its last receives have no wall time.
    hidden.addStart(TimedPoint.untimed(dead, Math.min(end, dead.known())));
    if (end > dead.known() && !dead.isDirect()) {
      // The entries that a seal records are in the past of no event.
      dead.forEachReceive(
          Math.max(0, dead.known() - 1),
          dead.known() + 1,
          heard ->
              hidden.addPast(
                  watch.run().numbered(PackedPoint.timeline(heard)), PackedPoint.time(heard)));
    }
    return hidden.mayInclude(start);
  }
}
