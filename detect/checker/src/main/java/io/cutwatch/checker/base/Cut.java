package io.cutwatch.checker.base;

import java.util.List;
import java.util.Map;
import java.util.Set;

/** Where a new base cuts the histories. Offsets count the parent's preludes. */
interface Cut {
  /** The cut has none of the history's bytes beyond this offset. */
  long bytes(long history);

  /** Nor does it have a record beyond this time, unless the parent's prelude has that. */
  default long lastTime(long history) {
    return Long.MAX_VALUE;
  }

  /** Whether the cut has more than the parent's cut. */
  boolean advances();

  /** The histories of which no later word may come, so that preludes keep the last one. */
  Set<Long> silent();

  /**
   * Where the history's receives end that brought news of {@link LossesHeard}, in ascending order.
   */
  default long[] newsOfSuspects(long history) {
    return new long[0];
  }

  /** The history gets no prelude. Returns whether it had heard of any suspect. */
  default boolean leaveOutNewsOf(long history) {
    return false;
  }

  /** By history, the latest of its suspects whose news some prelude leaves out. */
  default Map<Long, Long> untraced() {
    return Map.of();
  }

  /** Lost records in the cut may have heard anything older than this time. */
  default long hiddenThrough() {
    return 0;
  }

  /** The histories that are late, and that the cut could not pass without. */
  default List<Needs.Hold> holds() {
    return List.of();
  }
}
