package io.cutwatch.node.checking;

import io.cutwatch.model.WatchSpec;

/** How much heap a watch's ended armings take, in the terms of {@link WatchSizes}. */
public final class ArmingSizes {
  /** What an arming takes whatever its condition. */
  private static final int FIXED_TERMS = 4;

  /** A term takes about 1,000 bytes while its watch is armed, and 400 afterwards. */
  private static final int PERCENT_KEPT = 40;

  private ArmingSizes() {}

  /** Of one. Cursors count in full, since one late history wakes all ended armings at once. */
  public static long of(WatchSpec watch, WatchSizes sizes, int processes) {
    long globTerms = sizes.ofGlobs(watch);
    long otherTerms = sizes.of(watch, processes) - globTerms;
    return FIXED_TERMS + otherTerms + globTerms * PERCENT_KEPT / 100;
  }
}
