package io.cutwatch.shipper;

import java.util.Collection;

/** Holds the times in one run's spools to the host's clock. */
final class SpoolClocks {
  /** A restart takes a lesser lead for no sign that the clock was set back. */
  private static final long LEAD_MICROS = 1_000_000;

  private final String run;
  private final ClockWatch watch;

  /** The latest time that the clock is known to have shown. */
  private long latestMicros;

  SpoolClocks(String run, ClockWatch watch) {
    this.run = run;
    this.watch = watch;
  }

  /** Only for one of this boot. */
  void opened(Shipment shipment) {
    shipment.programClock = watch.watchProgram(run, shipment.spool);
    latestMicros = Math.max(latestMicros, shipment.spool.lastAliveMicros());
  }

  /**
   * Checks the programs' clocks. And until a clock that was set back has caught up, a death may
   * seem earlier than a namesake's that it followed. A later restart could not tell, so it is told.
   */
  void review(Collection<Shipment> shipments) {
    long nowMicros = watch.clock.wallMicros();
    latestMicros = Math.max(latestMicros, nowMicros);
    boolean wasSetBack = nowMicros < latestMicros - LEAD_MICROS;
    for (Shipment shipment : shipments) {
      ProgramClock program = shipment.programClock;
      if (program != null && !program.hasSeen(shipment.length)) {
        watch.check(run, shipment.spool, program);
      }
      if (program != null && wasSetBack && shipment.isOver()) {
        shipment.spool.mayHaveLivedUntil(latestMicros + 2 * LEAD_MICROS);
      }
    }
  }
}
