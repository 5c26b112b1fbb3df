package io.cutwatch.checker.causality;

import io.cutwatch.checker.index.PackedPoint;

/**
 * Remembers some of the bits that a {@link ClockSweep} has sent far back. A consumer that lags
 * behind a hub would send it the same bits for each message of the lag.
 */
final class SentBits {
  private static final int LEAST_SLOTS = 1 << 10;
  private static final int SLOTS_PER_CELL = 2;
  private static final long MIX = 0x9E3779B97F4A7C15L;

  // The words of a slot.
  private static final int CELL = 0;
  private static final int HEARD = 1;
  private static final int BITS = 2;
  private static final int WORDS = 3;

  private final int mask;
  private final long[] slots;

  SentBits(int cells) {
    mask = Math.max(LEAST_SLOTS, Integer.highestOneBit(SLOTS_PER_CELL * cells)) - 1;
    slots = new long[WORDS * (mask + 1)];
  }

  /**
   * Those of a receiver's bits that it has not sent to this {@link PackedPoint}, or a later one of
   * that sender. They now count as sent.
   */
  long unsent(int cell, long heard, long bits) {
    int sender = PackedPoint.timeline(heard);
    long hash = (cell * MIX + sender) * MIX;
    int at = WORDS * ((int) (hash >>> Integer.SIZE) & mask);
    boolean covers =
        slots[at + CELL] == cell
            && PackedPoint.timeline(slots[at + HEARD]) == sender
            && slots[at + HEARD] >= heard;
    long sent = covers ? slots[at + BITS] : 0;
    if ((bits & ~sent) != 0) {
      slots[at + CELL] = cell;
      slots[at + HEARD] = heard;
      slots[at + BITS] = sent | bits;
    }
    return bits & ~sent;
  }
}
