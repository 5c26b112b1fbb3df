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
 * Raises the spread of a run that has outgrown it. Only a run's racers look. A new split checks the
 * run from its start, so the spread rises seldom, and at least doubles. One thread at a time.
 */
final class Spreader {
  private static final System.Logger LOG = System.getLogger(Spreader.class.getName());

  private static final int PROCESSES_PER_CHECKER = 1_500;

  /** Each lane costs something for every history, so fewer and fuller lanes are cheaper. */
  private static final int PROCESSES_PER_LANE = 1_200;

  /** A keyed lane has two racers, and stores, indexers and other lanes need as much again. */
  private static final int CORES_PER_LANE = 4;

  private static final long READING_NANOS = Duration.ofSeconds(20).toNanos();

  /** A backlog that rises so often in a row is not that of a cold start or a fault. */
  private static final int LOSING_RISES = 2;

  /** While processes are still starting, one raise would soon be followed by the next. */
  private static final long SETTLE_NANOS = Duration.ofSeconds(2).toNanos();

  private record Reading(long value, long nanos) {}

  private record Trend(Reading last, @Nullable Strain strain, int rises) {}

  /**
   * What this node knows by itself.
   *
   * @param cores its own; other nodes are taken to have as many
   * @param histories by run, about how many there are in the whole cluster
   * @param backlogBytes what one of its checkers has yet to check, wherever that is
   */
  record Gauges(
      int cores,
      ToIntFunction<Run> histories,
      ToLongFunction<Job> backlogBytes,
      Function<Job, @Nullable Strain> strain) {}

  private final Ledger ledger;
  private final Plans plans;
  private final Gauges gauges;
  private Map<String, Reading> sizes = Map.of();
  private Map<Job, Trend> lags = Map.of();

  Spreader(Ledger ledger, Plans plans, Gauges gauges) {
    this.ledger = ledger;
    this.plans = plans;
    this.gauges = gauges;
  }

  /** {@code behind} are this node's checkers that are behind. */
  void review(List<Job> behind, Survey survey, long nowNanos) {
    Map<String, Reading> newSizes = new HashMap<>();
    Map<Job, Trend> newLags = new HashMap<>();
    int most = mostSpread();
    for (Run run : ledger.view().runs()) {
      if (!Placement.needsChecking(run) || run.retention() != null || 2 * run.spread() > most) {
        continue;
      }
      Plan plan = plans.of(run);
      if (plan.racers(plan.split().jobs().get(0)).contains(plans.self())) {
        int wanted = Math.min(most, spreadForSize(run, newSizes, nowNanos));
        if (wanted >= 2 * run.spread()) {
          raise(run, wanted, "it has too many processes");
        }
      }
      for (Job job : behind) {
        if (isHeavy(job, run, plan)
            && allBehind(job, plan, survey)
            && isLosing(job, newLags, nowNanos)) {
          raise(run, 2 * run.spread(), job.describe() + " falls further behind");
        }
      }
    }
    sizes = newSizes;
    lags = newLags;
  }

  /** With no more nodes than copies, each would still index every history. */
  private int mostSpread() {
    int byCores = Math.max(2, plans.nodes() * gauges.cores() / CORES_PER_LANE);
    return plans.nodes() <= COPIES ? 1 : Math.min(Run.MAX_SPREAD, byCores);
  }

  private int spreadForSize(Run run, Map<String, Reading> newSizes, long nowNanos) {
    List<String> roster = run.facts().roster();
    if (roster != null && roster.size() > PROCESSES_PER_CHECKER) {
      return spreadFor(roster.size());
    }
    int count = gauges.histories().applyAsInt(run);
    var present = new Reading(count, nowNanos);
    Reading last = sizes.getOrDefault(run.name(), present);
    Reading reading = count <= last.value() + last.value() / 10 ? last : present;
    newSizes.put(run.name(), reading);
    return nowNanos - reading.nanos() >= SETTLE_NANOS ? spreadFor(count) : 1;
  }

  private static int spreadFor(int processes) {
    return processes <= PROCESSES_PER_CHECKER
        ? 1
        : (processes + PROCESSES_PER_LANE - 1) / PROCESSES_PER_LANE;
  }

  /** Only these get lighter as the spread rises. A finished run's backlog only shrinks. */
  private static boolean isHeavy(Job job, Run run, Plan plan) {
    return job.run().equals(run.name())
        && job.spread() == run.spread()
        && !run.facts().finished()
        && (job.isWhole() || plan.split().isKeyed(job));
  }

  /** If one racer keeps up or is down, the trouble is with a node and not with the run. */
  private boolean allBehind(Job job, Plan plan, Survey survey) {
    List<Address> racers = plan.racers(job);
    return racers.contains(plans.self())
        && survey.standings(job, racers).stream().allMatch(Placement.Standing.BEHIND::equals);
  }

  private boolean isLosing(Job job, Map<Job, Trend> newLags, long nowNanos) {
    Trend trend = lags.get(job);
    if (trend == null || nowNanos - trend.last().nanos() >= READING_NANOS) {
      var reading = new Reading(gauges.backlogBytes().applyAsLong(job), nowNanos);
      Strain strain = gauges.strain().apply(job);
      int rises = trend != null && isWorse(job, trend, reading, strain) ? trend.rises() + 1 : 0;
      trend = new Trend(reading, strain, rises);
    }
    newLags.put(job, trend);
    return trend.rises() >= LOSING_RISES;
  }

  private static boolean isWorse(Job job, Trend before, Reading backlog, @Nullable Strain strain) {
    return backlog.value() > before.last().value()
        && strain != null
        && before.strain() != null
        && strain.callsForMoreThreads(job, before.strain());
  }

  @SuppressWarnings("FutureReturnValueIgnored") // If it fails, a later review asks again.
  private void raise(Run run, int spread, String why) {
    LOG.log(Level.WARNING, "Run {0} is spread {1} ways, as {2}", run.name(), spread, why);
    ledger.submit(new Command.RaiseSpread(run.name(), spread)).orTimeout(5, TimeUnit.SECONDS);
  }
}
