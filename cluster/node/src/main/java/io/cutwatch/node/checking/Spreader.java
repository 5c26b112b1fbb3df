package io.cutwatch.node.checking;

import io.cutwatch.ledger.Command;
import io.cutwatch.ledger.Ledger;
import io.cutwatch.ledger.Member;
import io.cutwatch.ledger.Run;
import io.cutwatch.model.Share;
import io.cutwatch.model.Spread;
import io.cutwatch.node.checking.JobPlacement.NodeState;
import io.cutwatch.node.peers.Job;
import io.cutwatch.node.peers.NodeHealth;
import io.cutwatch.node.peers.NodeHealth.Checking;
import io.cutwatch.wire.Address;
import java.lang.System.Logger.Level;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Splits the shares that are overloaded, onto nodes that are idle, and ends each move once its
 * heirs can take over. One node of a cluster does this, so that no two shares get the same idle
 * nodes. It keeps nothing that another could not find out, and a wrong decision costs only time.
 */
public final class Spreader {
  private static final System.Logger LOG = System.getLogger(Spreader.class.getName());

  /** Nodes mostly join one after another, and one split into three is more even than two splits. */
  private static final long SETTLE_NANOS = Duration.ofSeconds(10).toNanos();

  /** Each heir's racers copy the donor's snapshot, from nodes that are already overloaded. */
  private static final int MAX_WAYS = 6;

  /** A node whose other runs take more of its time is not idle. */
  private static final int IDLE_PERCENT = 25;

  /** An heir reads the whole run too, so its node needs this part of the donor's cores. */
  private static final double LEAST_OF_DONORS_CORES = 0.5;

  /** An heir is level for a moment as it opens, before its node has mirrored the run. */
  private static final long PROBATION_NANOS = Duration.ofSeconds(2).toNanos();

  private static final long LATE_ANSWER_NANOS = Duration.ofSeconds(5).toNanos();

  private final Ledger ledger;
  private final Plans plans;
  private final Overloads overloads;
  private Map<Job, Long> heirsReadyNanos = Map.of();
  private List<Member> members = List.of();
  private long membersChangedNanos;
  private @Nullable Long allHeardNanos;

  /** {@code spooledBytes} is what the connected hosts have yet to ship. */
  public Spreader(Ledger ledger, Plans plans, LongSupplier spooledBytes) {
    this.ledger = ledger;
    this.plans = plans;
    overloads = new Overloads(spooledBytes);
  }

  /** Every node calls it in each round. {@code decides} is true on one of them. */
  public void review(HealthRound round, boolean decides, long nowNanos) {
    List<Member> present = ledger.view().members();
    membersChangedNanos = present.equals(members) ? membersChangedNanos : nowNanos;
    members = present;
    Map<Job, Long> ready = new HashMap<>();
    for (Run run : decides ? ledger.view().runs() : List.<Run>of()) {
      if (!run.facts().finished() && JobPlacement.needsChecking(run)) {
        var review = new Review(run, plans.of(run), round, nowNanos);
        review.endMoves(ready);
        review.splitOverloaded();
      }
    }
    heirsReadyNanos = ready;
    overloads.forgetUnseen();
  }

  /** A command that is lost is made again in a later round. */
  @SuppressWarnings("FutureReturnValueIgnored")
  private void submit(Command.OfSpread command) {
    ledger.submit(command).orTimeout(1, TimeUnit.SECONDS);
  }

  /** One look at one run. */
  private final class Review {
    private final Run run;
    private final Plan plan;
    private final HealthRound round;
    private final long nowNanos;
    private final Set<Job> unfinished;

    /** The nodes that have a share of the run, or have just been given one. */
    private final Set<Address> taken = new HashSet<>();

    Review(Run run, Plan plan, HealthRound round, long nowNanos) {
      this.run = run;
      this.plan = plan;
      this.round = round;
      this.nowNanos = nowNanos;
      unfinished = plan.split().unfinished(run);
    }

    void endMoves(Map<Job, Long> ready) {
      for (Job donor : plan.split().jobs()) {
        List<Spread.Entry> heirs = run.spread().heirsOf(donor.shareIn(run));
        if (!heirs.isEmpty()
            && heirs.stream().allMatch(heir -> canTakeOver(Job.of(run.name(), heir), donor))) {
          long sinceNanos = heirsReadyNanos.getOrDefault(donor, nowNanos);
          ready.put(donor, sinceNanos);
          if (nowNanos - sinceNanos >= PROBATION_NANOS) {
            LOG.log(Level.INFO, "The heirs of {0} take over", donor.describe());
            submit(new Command.NarrowShare(run.name(), donor.shareIn(run)));
          }
        }
      }
    }

    /** It must be as far as the donor, and must outlive the donor's snapshot. */
    private boolean canTakeOver(Job heir, Job donor) {
      long donorsLag =
          likelyCheckers(donor).mapToLong(c -> c.pace().lagBytes()).min().orElse(Long.MAX_VALUE);
      return !unfinished.contains(heir)
          || likelyCheckers(heir)
              .anyMatch(c -> c.pace().saved() && c.pace().lagBytes() <= donorsLag);
    }

    private Stream<Checking> likelyCheckers(Job job) {
      List<Address> likely = plan.ranking(job).stream().limit(Plans.LIKELY).toList();
      return round.checkers(job, likely).values().stream();
    }

    void splitOverloaded() {
      if (plan.nodes().members().size() < JobPlacement.RACERS * (unfinished.size() + 1)) {
        return;
      }
      unfinished.forEach(job -> round.expect(plan.racers(job).subList(0, 1)));
      List<Job> overloaded = plan.split().jobs().stream().filter(this::needsSplitting).toList();
      if (overloaded.isEmpty()
          || awaitsLateAnswer()
          || nowNanos - membersChangedNanos < SETTLE_NANOS) {
        return;
      }
      unfinished.stream()
          .filter(job -> !overloaded.contains(job))
          .forEach(job -> taken.addAll(plan.racers(job)));
      List<List<Address>> donors = overloaded.stream().map(this::takeFurthest).toList();
      List<List<Address>> idle = takeIdlePairs(overloaded.get(0));
      // A share that is behind for the first time in this round would otherwise find no node left.
      long rivals = unfinished.stream().filter(overloads::isSuspected).count();
      int each = (int) Math.max(1, idle.size() / rivals);
      for (int i = 0; i < overloaded.size() && i * each < idle.size(); i++) {
        split(overloaded.get(i), donors.get(i), idle.subList(i * each, (i + 1) * each));
      }
    }

    /** A split is for good, so a node that is left out for one late answer would make it uneven. */
    private boolean awaitsLateAnswer() {
      if (plan.nodes().members().stream().allMatch(node -> round.of(node) != null)) {
        allHeardNanos = nowNanos;
        return false;
      }
      return allHeardNanos != null && nowNanos - allHeardNanos < LATE_ANSWER_NANOS;
    }

    private boolean needsSplitting(Job job) {
      Share share = job.shareIn(run);
      return unfinished.contains(job)
          && run.spread().maySplit(share)
          && mostWays(share) > 1
          && plan.racers(job).stream()
              .noneMatch(node -> HealthRound.state(round.of(node), job) == NodeState.KEEPING_UP)
          && overloads.isOverloaded(job, round.checkers(job, plan.ranking(job)).values(), nowNanos)
          && Split.isDivisible(share, run);
    }

    /** If so small a share is still overloaded, one key or one watch is the cause. */
    private int mostWays(Share share) {
      return Math.min(MAX_WAYS, Math.min(Spread.MAX, plan.nodes().members().size()) / share.of());
    }

    /** The donor stays where it is, though a node that has joined may be ranked higher by now. */
    private List<Address> takeFurthest(Job job) {
      Stream<Address> furthestFirst =
          round.checkers(job, plan.ranking(job)).entrySet().stream()
              .sorted(Map.Entry.comparingByValue(Overloads.BY_LAG))
              .map(Map.Entry::getKey);
      return takeRacers(Stream.concat(furthestFirst, idleNodes(job).stream()).toList());
    }

    private List<List<Address>> takeIdlePairs(Job job) {
      List<List<Address>> pairs = new ArrayList<>();
      for (List<Address> idle = new ArrayList<>(idleNodes(job)); !idle.isEmpty(); ) {
        idle.sort(plan.nodes().largestZoneFirst(idle));
        pairs.add(takeRacers(idle));
        idle.removeAll(taken);
      }
      pairs.removeIf(pair -> pair.size() < JobPlacement.RACERS);
      return pairs;
    }

    private List<Address> takeRacers(List<Address> bestFirst) {
      List<Address> racers = new ArrayList<>();
      for (Address node : bestFirst) {
        if (racers.size() < JobPlacement.RACERS
            && plan.nodes().mayJoin(node, racers)
            && taken.add(node)) {
          racers.add(node);
        }
      }
      return racers;
    }

    private List<Address> idleNodes(Job job) {
      Set<String> leaving = ledger.view().leaving();
      double leastCores = LEAST_OF_DONORS_CORES * round.mostCores(job, plan.ranking(job));
      return plan.ranking(job).stream()
          .filter(node -> round.coresOf(node).available() >= leastCores)
          .filter(node -> !taken.contains(node) && !leaving.contains(node.toString()))
          .filter(node -> isIdle(round.of(node), job))
          .toList();
    }

    private boolean isIdle(@Nullable NodeHealth node, Job job) {
      if (node == null || HealthRound.state(node, job) == NodeState.DOWN) {
        return false;
      }
      // If it does the job already, that is what slows its other runs, and a share would be less.
      return node.checking(job) != null
          || node.checkers().stream()
                  .filter(other -> !other.job().isOf(run))
                  .mapToInt(other -> other.behind() ? 100 : other.pace().matchingPercent())
                  .sum()
              < IDLE_PERCENT;
    }

    private void split(Job donor, List<Address> own, List<List<Address>> idle) {
      Share share = donor.shareIn(run);
      List<List<String>> racers =
          Stream.concat(Stream.of(own), idle.stream())
              .limit(mostWays(share))
              .map(pair -> pair.stream().map(Address::toString).toList())
              .toList();
      LOG.log(
          Level.INFO, "The work on {0} is too much, and is split: {1}", donor.describe(), racers);
      submit(new Command.SplitShare(run.name(), share, racers));
    }
  }
}
