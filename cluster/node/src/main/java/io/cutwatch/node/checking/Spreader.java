package io.cutwatch.node.checking;

import static io.cutwatch.wire.Placement.COPIES;

import io.cutwatch.ledger.Command;
import io.cutwatch.ledger.Ledger;
import io.cutwatch.ledger.Run;
import io.cutwatch.node.peers.Job;
import io.cutwatch.wire.Address;
import java.lang.System.Logger.Level;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import java.util.function.ToIntFunction;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;

/**
 * Spreads a run whose racers keep losing ground though they work flat out. That costs far more CPU,
 * starts from the first byte and cannot be undone, so nothing less will do. One thread at a time.
 */
final class Spreader {
  private static final System.Logger LOG = System.getLogger(Spreader.class.getName());

  private static final int PROCESSES_PER_LANE = 600;

  /** A lane has two racers, and their nodes' stores need as much again. */
  private static final int CORES_PER_LANE = 4;

  private static final long READING_NANOS = Duration.ofSeconds(20).toNanos();

  /** A backlog that rises so often in a row is not that of a cold start or a fault. */
  private static final int LOSING_RISES = 2;

  private record Trend(long nanos, long backlogBytes, @Nullable Strain strain, int rises) {}

  /**
   * What this node knows of a run that it checks whole.
   *
   * @param cores its own; other nodes are taken to have as many
   * @param backlogBytes what its checker has yet to check, wherever that is
   */
  record Gauges(
      int cores,
      ToIntFunction<Job> histories,
      ToLongFunction<Job> backlogBytes,
      Function<Job, @Nullable Strain> strain) {}

  private final Ledger ledger;
  private final Plans plans;
  private final Gauges gauges;
  private Map<Job, Trend> trends = Map.of();

  Spreader(Ledger ledger, Plans plans, Gauges gauges) {
    this.ledger = ledger;
    this.plans = plans;
    this.gauges = gauges;
  }

  /** {@code behind} are this node's jobs that are behind. */
  void review(List<Job> behind, Survey survey, long nowNanos) {
    Map<Job, Trend> revised = new HashMap<>();
    for (Job job : behind) {
      Run run = ledger.view().findRun(job.run()).orElse(null);
      if (job.isWhole() && run != null && maySpread(run) && allBehind(job, run, survey)) {
        Trend trend = follow(job, trends.get(job), nowNanos);
        revised.put(job, trend);
        if (trend.rises() >= LOSING_RISES) {
          spread(job);
        }
      }
    }
    trends = revised;
  }

  /** The lanes would crowd the heaps of a cluster that has no node to spare. */
  private boolean maySpread(Run run) {
    return plans.nodes() > COPIES
        && run.spread() == 1
        && run.retention() == null
        && !run.facts().finished();
  }

  /** If one racer keeps up or is down, the trouble is with a node and not with the run. */
  private boolean allBehind(Job job, Run run, Survey survey) {
    List<Address> racers = plans.of(run).racers(job);
    return racers.contains(plans.self())
        && survey.standings(job, racers).stream().allMatch(Placement.Standing.BEHIND::equals);
  }

  private Trend follow(Job job, @Nullable Trend last, long nowNanos) {
    if (last != null && nowNanos - last.nanos() < READING_NANOS) {
      return last;
    }
    long backlogBytes = gauges.backlogBytes().applyAsLong(job);
    Strain strain = gauges.strain().apply(job);
    int rises = last != null && isWorse(last, backlogBytes, strain) ? last.rises() + 1 : 0;
    return new Trend(nowNanos, backlogBytes, strain, rises);
  }

  private static boolean isWorse(Trend before, long backlogBytes, @Nullable Strain strain) {
    return backlogBytes > before.backlogBytes()
        && strain != null
        && before.strain() != null
        && strain.callsForMoreThreads(before.strain());
  }

  @SuppressWarnings("FutureReturnValueIgnored") // If it fails, a later review asks again.
  private void spread(Job job) {
    int bySize = (gauges.histories().applyAsInt(job) + PROCESSES_PER_LANE - 1) / PROCESSES_PER_LANE;
    int byCores = Math.min(Run.MAX_SPREAD, plans.nodes() * gauges.cores() / CORES_PER_LANE);
    int spread = Math.max(2, Math.min(plans.nodes(), Math.min(bySize, byCores)));
    LOG.log(
        Level.WARNING,
        "One checker cannot hold {0}, so it is spread {1} ways",
        job.describe(),
        spread);
    ledger.submit(new Command.RaiseSpread(job.run(), spread)).orTimeout(5, TimeUnit.SECONDS);
  }
}
