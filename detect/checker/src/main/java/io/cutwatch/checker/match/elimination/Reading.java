package io.cutwatch.checker.match.elimination;

import io.cutwatch.checker.index.Timeline;
import io.cutwatch.model.Clocks;

/** A time on the wall clock of one history. */
public record Reading(Timeline process, long micros) {
  /** The least that the other history's clock may have shown, so long after this. */
  long earliestOn(Timeline other, long laterByMicros, Clocks clocks) {
    return process
        .viewWith(other, clocks)
        .earliest(micros, laterByMicros, process.distanceTo(other));
  }

  /** The most that it may have shown. */
  long latestOn(Timeline other, long laterByMicros, Clocks clocks) {
    return process.viewWith(other, clocks).latest(micros, laterByMicros, process.distanceTo(other));
  }
}
