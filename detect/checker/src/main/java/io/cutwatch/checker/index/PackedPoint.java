package io.cutwatch.checker.index;

import io.cutwatch.history.HistoryDecoder;

/** Packs a timeline's number and one of its times into a word. */
public final class PackedPoint {
  public static final int MAX_TIMELINES = 1 << (Long.SIZE - HistoryDecoder.TIME_BITS);

  private PackedPoint() {}

  public static long of(int timeline, long time) {
    return (long) timeline << HistoryDecoder.TIME_BITS | time;
  }

  public static int timeline(long heard) {
    return (int) (heard >>> HistoryDecoder.TIME_BITS);
  }

  public static long time(long heard) {
    return heard & ((1L << HistoryDecoder.TIME_BITS) - 1);
  }
}
