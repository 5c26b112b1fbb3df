package io.cutwatch.store;

import io.cutwatch.wire.Clock;

/**
 * Keeps work that nobody waits for to 32 MiB/s, so that new pages have the disk and the network.
 */
final class Pace {
  private static final int BYTES_PER_MILLI = 32 << 10;

  private final Clock clock;
  private long dueAtMillis = Long.MIN_VALUE;

  Pace(Clock clock) {
    this.clock = clock;
  }

  boolean isDue() {
    return clock.millis() >= dueAtMillis;
  }

  /** Work that is not due waits for the store's next tick, and may then make up for that. */
  void spend(long bytes) {
    dueAtMillis =
        Math.max(dueAtMillis, clock.millis() - Store.TICK_MILLIS) + bytes / BYTES_PER_MILLI;
  }
}
