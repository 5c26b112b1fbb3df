package io.cutwatch.audit;

import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** The promises that a record breaks, each with its first breach and a count. */
final class Findings {
  enum Promise {
    NO_FALSE_ALARM,
    PROOF_HOLDS,
    EXACT_CLOCKS,
    EARLIEST_CUT,
    EACH_ONCE,
    NEVER_CHANGED_OR_RETRACTED,
    NO_STALE_ANSWER,
    NEVER_DROPPED,
    NEVER_HELD_ONLY_IF_WHOLE,
    RIGHT_VERDICT,
    GAPS_NAMED,
    RETENTION_KEPT,
    DISK_FREED,
    ZONES_APART,
    SLOW_NODE_SPARED,
    STAYS_UP,
    STRANGERS_REFUSED,
    BOUNDED_MEMORY,
    CALLS_NEVER_BLOCK,
    FULL_RATE_HELD,
    PROMPT,
    NO_STALL
  }

  private static final Set<Promise> TIMED =
      Set.of(
          Promise.SLOW_NODE_SPARED,
          Promise.CALLS_NEVER_BLOCK,
          Promise.FULL_RATE_HELD,
          Promise.PROMPT,
          Promise.NO_STALL);

  private final Map<Promise, String> firsts = new EnumMap<>(Promise.class);
  private final Map<Promise, Integer> counts = new EnumMap<>(Promise.class);

  void require(boolean kept, Promise promise, Object... evidence) {
    if (!kept) {
      firsts.computeIfAbsent(promise, first -> List.of(evidence).toString());
      counts.merge(promise, 1, Integer::sum);
    }
  }

  /** The breaches, with or without those that a slow machine could cause. */
  List<String> breaches(boolean timed) {
    return firsts.keySet().stream()
        .filter(each -> timed || !TIMED.contains(each))
        .map(each -> each + " x" + counts.get(each) + ": " + firsts.get(each))
        .toList();
  }
}
