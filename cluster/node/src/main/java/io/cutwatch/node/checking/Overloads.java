package io.cutwatch.node.checking;

import io.cutwatch.node.peers.Job;
import io.cutwatch.node.peers.NodeHealth;
import io.cutwatch.node.peers.NodeHealth.Checking;
import java.time.Duration;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import java.util.function.LongSupplier;

/**
 * Tells the jobs that more nodes would help from those that are behind for another reason. A split
 * is for good, and each of its nodes indexes the whole run again. For one thread.
 */
final class Overloads {
  static final Comparator<Checking> BY_LAG = Comparator.comparingLong(c -> c.pace().lagBytes());

  private static final long PERIOD_NANOS = Duration.ofSeconds(4).toNanos();

  /** One may be a burst, a cold JVM, or a watch that was just added. */
  private static final int BAD_PERIODS = 2;

  /** A backlog that falls by one part in so many in a period is gone within two minutes. */
  private static final int RECOVERY_PERIODS = 30;

  /** Below this, even two shares would be under a quarter faster, and each reads the whole run. */
  private static final int LEAST_MATCHING_PERCENT = 40;

  private record Trend(long sinceNanos, long backlogBytes, int badPeriods) {}

  private final LongSupplier spooledBytes;
  private final Map<Job, Trend> trends = new HashMap<>();
  private final Set<Job> seen = new HashSet<>();

  Overloads(LongSupplier spooledBytes) {
    this.spooledBytes = spooledBytes;
  }

  /** Call it in every round in which the job may be overloaded, with all of its checkers. */
  boolean isOverloaded(Job job, Collection<Checking> checkers, long nowNanos) {
    NodeHealth.Pace best =
        checkers.stream().min(BY_LAG).map(Checking::pace).orElse(NodeHealth.Pace.UNKNOWN);
    if (best.equals(NodeHealth.Pace.UNKNOWN) || !checkers.stream().allMatch(Checking::behind)) {
      return false;
    }
    seen.add(job);
    Trend trend = trends.get(job);
    if (trend == null || nowNanos - trend.sinceNanos() >= PERIOD_NANOS) {
      // After an outage the lag rises only because the spools empty.
      long backlogBytes = best.lagBytes() + spooledBytes.getAsLong();
      boolean bad =
          trend != null
              && backlogBytes > trend.backlogBytes() - trend.backlogBytes() / RECOVERY_PERIODS
              && best.lagBytes() > 0
              && best.matchingPercent() >= LEAST_MATCHING_PERCENT;
      trend = new Trend(nowNanos, backlogBytes, trend != null && bad ? trend.badPeriods() + 1 : 0);
      trends.put(job, trend);
    }
    return trend.badPeriods() >= BAD_PERIODS;
  }

  /** Whether all of its checkers are behind in this round. */
  boolean isSuspected(Job job) {
    return seen.contains(job);
  }

  /** Ends a round. */
  void forgetUnseen() {
    trends.keySet().retainAll(seen);
    seen.clear();
  }
}
