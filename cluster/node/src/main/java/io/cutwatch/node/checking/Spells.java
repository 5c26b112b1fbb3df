package io.cutwatch.node.checking;

import io.cutwatch.node.peers.Job;
import java.util.HashMap;
import java.util.Map;

/** For how long something has been true of each job, in every round. For one thread. */
final class Spells {
  private Map<Job, Long> sinceNanos = new HashMap<>();
  private Map<Job, Long> ofThisRound = new HashMap<>();

  /** Negative if it does not hold. A round with no call ends the job's spell too. */
  long update(Job job, boolean holds, long nowNanos) {
    return holds
        ? nowNanos - ofThisRound.computeIfAbsent(job, j -> sinceNanos.getOrDefault(j, nowNanos))
        : -1;
  }

  boolean heldLastRound(Job job) {
    return sinceNanos.containsKey(job);
  }

  void endRound() {
    sinceNanos = ofThisRound;
    ofThisRound = new HashMap<>();
  }
}
