package io.cutwatch.checker.match.keys;

import java.util.function.LongConsumer;
import java.util.function.LongPredicate;

/**
 * The open holds of one key, each with its {@link ChainCover#predecessor}, as a cover sees them.
 * The newcomer is not yet one. Starts, ends and predecessors are {@code PackedPoint} words.
 */
public interface OpenHolds {
  int count();

  void replacePredecessor(int timeline, long former, long other);

  /**
   * Each hold whose start passes the test hands over its predecessor, and then has none. One that
   * leaves the {@link #count} does so even if that is 0. Returns how many have stayed.
   */
  int excuse(LongPredicate start, LongConsumer predecessors);

  /** The newcomer came too late for this hold, which has ended. */
  void missed(long start, long end);
}
