package io.cutwatch.shipper;

/**
 * Which deliveries have their turn at one tick. Each has a period, and is sent when the tick's
 * number passes a multiple of it, so that all hosts send together.
 *
 * @param periods a bit for each period that is due
 */
record Turns(int periods) {
  static final int PROMPT = 1;

  /** For the copy that no reader waits for. */
  static final int LAZY = 7;

  /** Any longer, and stores would start to fetch from each other what is on its way. */
  private static final int LONGEST = 14;

  /**
   * Every lane pays for each piece of each history. A run has lanes in proportion to its histories,
   * so this keeps that cost level.
   */
  static int periodAtSpread(int spread) {
    return Math.min(LONGEST, spread);
  }

  static Turns between(long lastTick, long tick) {
    int periods = 1 << PROMPT;
    for (int period = PROMPT + 1; period <= LONGEST; period++) {
      periods |= tick / period != lastTick / period ? 1 << period : 0;
    }
    return new Turns(periods);
  }

  boolean include(int period) {
    return (periods >> period & 1) != 0;
  }
}
