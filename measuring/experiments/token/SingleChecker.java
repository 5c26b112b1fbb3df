package io.cutwatch.benchmarks.checker;

import io.cutwatch.checker.base.Base;
import io.cutwatch.checker.Checker;
import io.cutwatch.checker.MemoryPageFile;
import java.util.concurrent.locks.LockSupport;

/** Enters the product's checker in a race, reading every history itself. */
final class SingleChecker {
  private final Track track;
  private final Referee referee;
  private int shipmentsTold;

  SingleChecker(Track track) {
    this.track = track;
    MemoryPageFile file = new MemoryPageFile();
    referee =
        new Referee(
            track, found -> Checker.at(Base.START, new Checker.Resources(track.histories::read, file, Referee.MEMORY_BYTES), found));
    track.enter(this::step);
  }

  private void step() {
    int shipped = track.shipped();
    if (shipped > shipmentsTold) {
      shipmentsTold = shipped;
      int[] lengths = track.recording.lengths().get(shipped - 1);
      for (int process = 0; process < lengths.length; process++) {
        referee.checker.historyGrew(process + 1, lengths[process], 0);
      }
    }
    if (!referee.step(shipped)) {
      LockSupport.parkNanos(Math.min(Referee.IDLE_NANOS, track.nanosToNextShipment()));
    }
  }
}
