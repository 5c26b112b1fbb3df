package io.cutwatch.shipper;

import java.util.Collection;

/**
 * How much of a paused run a host may still ship. Each history has a little, since a trim may wait
 * for the first records of a process that goes on after a long silence.
 */
final class Allowances {
  private static final long BYTES = 16 << 10;

  /** Where processes come and go, their allowances would add up without end. */
  private static final int MOST_NEW_HISTORIES = 256;

  private boolean paused;
  private int newHistories;

  void review(boolean isPaused, Collection<Shipment> shipments) {
    if (paused != isPaused) {
      paused = isPaused;
      newHistories = 0;
      shipments.forEach(each -> each.limit = paused ? each.paged() + BYTES : Long.MAX_VALUE);
    }
  }

  void opened(Shipment shipment) {
    if (paused) {
      shipment.limit = shipment.paged() + (newHistories++ < MOST_NEW_HISTORIES ? BYTES : 0);
    }
  }
}
