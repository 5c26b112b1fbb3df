package io.cutwatch.node.histories;

import java.util.Map;

/** Histories of which this node can give up what a retention no longer needs. */
public interface TrimmableHistories extends Histories {
  /** Gives up, for good, each history's bytes before an offset. */
  void trim(String run, Map<Long, Long> offsets);

  /** Gives up the bytes behind each of these histories' holes. */
  void trimBehind(String run, Map<Long, Long> holes);
}
