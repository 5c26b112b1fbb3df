package io.cutwatch.checker.match.quotas;

import io.cutwatch.checker.index.Timeline;
import io.cutwatch.checker.match.keys.Newcomer;
import io.cutwatch.checker.match.keys.SeekableIntervals;
import java.util.List;
import java.util.Map;
import java.util.function.LongFunction;

/**
 * The holds of one term. Those of one key and process lie in lanes, within which they do not
 * overlap.
 */
public interface Lanes {
  /** Its {@code intervals} are given the time up to which every change has been taken. */
  record Lane(int id, LongFunction<SeekableIntervals> intervals) {}

  /** For each process that has held the key. */
  Map<Timeline, List<Lane>> of(String key);

  /** True only if fewer lanes of the key have a hold that may overlap this start. */
  default boolean areFewerThan(int count, String key, Newcomer start) {
    return false;
  }
}
