package io.cutwatch.node.histories;

import java.util.Map;
import java.util.function.LongPredicate;

/** Histories of which this node can give up what a retention no longer needs. */
public interface TrimmableHistories extends Histories {
  /** Gives up, for good, each history's bytes before an offset. */
  void trim(String run, Map<Long, Long> offsets);

  /** Gives up the bytes behind each of these histories' holes. */
  void trimBehind(String run, Map<Long, Long> holes);

  /** Gives up all trace of these histories. Each call replaces the last. */
  void forget(String run, LongPredicate histories);
}
