package io.cutwatch.verify;

import static io.cutwatch.history.HistoryFormat.NO_WALL;
import static io.cutwatch.history.HistoryFormat.OPEN_SCRIPTED;

import io.cutwatch.model.Clocks;
import io.cutwatch.model.Clocks.Distance;

/**
 * The wall clock that one history was written by.
 *
 * @param checked false for a trace or a log, and for a history of which nothing is stored
 */
record HostClock(String host, boolean checked, Clocks clocks) {
  static HostClock of(HistoryBytes tape) {
    var opening = new HistoryCursor(tape, null);
    return opening.hasRecord()
        ? new HostClock(
            opening.record.host(), (opening.record.argument() & OPEN_SCRIPTED) == 0, tape.clocks)
        : new HostClock("", false, tape.clocks);
  }

  Distance distanceTo(HostClock other) {
    return host.equals(other.host) ? Distance.SAME_HOST : Distance.APART;
  }

  /** Whether this clock showed one time before the other clock showed another, in real time. */
  boolean isBefore(long wall, HostClock other, long otherWall) {
    return checked
        && other.checked
        && wall != NO_WALL
        && otherWall != NO_WALL
        && clocks.order(wall, otherWall, distanceTo(other)) == Clocks.Order.BEFORE;
  }
}
