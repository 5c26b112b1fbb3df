package io.cutwatch.verify;

import static io.cutwatch.history.HistoryFormat.NO_WALL;
import static io.cutwatch.history.HistoryFormat.OPEN_SCRIPTED;

import io.cutwatch.history.Provenance;
import io.cutwatch.model.Clocks;
import io.cutwatch.model.Clocks.Distance;

/**
 * The wall clock that one history was written by.
 *
 * @param checked false for a trace or a log, and for a history of which nothing is stored
 */
record HostClock(Provenance provenance, boolean checked, Clocks clocks) {
  static HostClock of(HistoryBytes tape) {
    var opening = new HistoryCursor(tape, null);
    return opening.hasRecord()
        ? new HostClock(
            opening.record.provenance(),
            (opening.record.argument() & OPEN_SCRIPTED) == 0,
            tape.clocks)
        : new HostClock(Provenance.named(""), false, tape.clocks);
  }

  /** For reckoning from a time of this clock. */
  Clocks ownView() {
    return clocks.ofHost(provenance::isAmong);
  }

  Clocks viewWith(HostClock other) {
    return clocks.between(provenance::isAmong, other.provenance::isAmong);
  }

  Distance distanceTo(HostClock other) {
    if (provenance.isSameHost(other.provenance)) {
      return Distance.SAME_HOST;
    }
    return provenance.sharesClock(other.provenance) ? Distance.SAME_MACHINE : Distance.APART;
  }

  /** The least that this clock may have shown, so long after that time. */
  long earliest(WallTime time, long laterByMicros) {
    return viewWith(time.clock()).earliest(time.micros(), laterByMicros, distanceTo(time.clock()));
  }

  /** The most that it may have shown. */
  long latest(WallTime time, long laterByMicros) {
    return viewWith(time.clock()).latest(time.micros(), laterByMicros, distanceTo(time.clock()));
  }

  /** Whether this clock showed one time before the other clock showed another, in real time. */
  boolean isBefore(long wall, HostClock other, long otherWall) {
    return checked
        && other.checked
        && wall != NO_WALL
        && otherWall != NO_WALL
        && viewWith(other).order(wall, otherWall, distanceTo(other)) == Clocks.Order.BEFORE;
  }
}
