package io.cutwatch.node.checking;

import io.cutwatch.node.peers.Job;
import io.cutwatch.node.peers.NodeHealth;
import io.cutwatch.node.peers.NodeHealth.Checking;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.LongSupplier;
import java.util.stream.IntStream;

/**
 * Tells the jobs that more nodes would help from those that are behind for another reason. A split
 * is for good, and each of its nodes indexes the whole run again. For one thread.
 */
final class Overloads {
  static final Comparator<Checking> BY_LAG = Comparator.comparingLong(c -> c.pace().lagBytes());

  private static final long PERIOD_NANOS = Duration.ofSeconds(2).toNanos();

  /** A burst may lie in two. A split that a cold JVM sets off is called off again. */
  private static final int BAD_PERIODS = 3;

  /** Between bursts any backlog falls, so the lowest points of two such spans are compared too. */
  private static final int PERIODS_PER_SPAN = 8;

  /** A backlog that falls by one part in so many in a period is gone within two minutes. */
  private static final int RECOVERY_PERIODS = 60;

  /** Below this, even two shares would be under a quarter faster, and each reads the whole run. */
  private static final int LEAST_MATCHING_PERCENT = 40;

  private record Period(long lastBytes, long leastBytes) {}

  /** A job's backlog in the last periods, the latest first. */
  private static final class Trend {
    final List<Period> periods = new ArrayList<>();
    long periodNanos;
    long leastLagBytes = Long.MAX_VALUE;

    /** After an outage the lag rises only because the spools empty, so they count too. */
    void endPeriod(long lagBytes, long spooledBytes, long nowNanos) {
      periods.add(0, new Period(lagBytes + spooledBytes, leastLagBytes + spooledBytes));
      if (periods.size() > 2 * PERIODS_PER_SPAN) {
        periods.remove(2 * PERIODS_PER_SPAN);
      }
      leastLagBytes = Long.MAX_VALUE;
      periodNanos = nowNanos;
    }

    boolean neverFalls() {
      return periods.size() > BAD_PERIODS
          && IntStream.range(0, BAD_PERIODS)
              .noneMatch(
                  i -> hasFallen(periods.get(i + 1).lastBytes(), periods.get(i).lastBytes()));
    }

    boolean fallsOnlyBetweenBursts() {
      return periods.size() == 2 * PERIODS_PER_SPAN && !hasFallen(lowest(1), lowest(0));
    }

    private long lowest(int span) {
      return periods.subList(span * PERIODS_PER_SPAN, (span + 1) * PERIODS_PER_SPAN).stream()
          .mapToLong(Period::leastBytes)
          .min()
          .orElseThrow();
    }

    private static boolean hasFallen(long before, long after) {
      return after <= before - before / RECOVERY_PERIODS;
    }
  }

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
    Trend trend = trends.computeIfAbsent(job, first -> new Trend());
    trend.leastLagBytes = Math.min(trend.leastLagBytes, best.lagBytes());
    if (trend.periods.isEmpty() || nowNanos - trend.periodNanos >= PERIOD_NANOS) {
      // Each heir would have a late host's outage to go through too, and a later start.
      if (best.lagBytes() == 0
          || best.matchingPercent() < LEAST_MATCHING_PERCENT
          || HealthRound.isHeldUpByAHost(best)) {
        trend.periods.clear();
      }
      trend.endPeriod(best.lagBytes(), spooledBytes.getAsLong(), nowNanos);
    }
    return trend.neverFalls() || trend.fallsOnlyBetweenBursts();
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
