package io.cutwatch.node.checking;

/** How much heap a watch's ended armings take, in the terms of {@link WatchSizes}. */
public final class ArmingSizes {
  /** What an arming takes whatever its condition. */
  private static final int FIXED_TERMS = 4;

  /** A term takes about 1,000 bytes while its watch is armed, and 400 afterwards. */
  private static final int PERCENT_KEPT = 40;

  private ArmingSizes() {}

  /** Of so many ended armings of a watch whose globs stand for so many terms. */
  public static long of(int ended, long globTerms) {
    return ended * (FIXED_TERMS + globTerms * PERCENT_KEPT / 100);
  }
}
