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
import io.cutwatch.wire.Address;
import java.lang.System.Logger.Level;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Moves the shares whose racers are short of cores, and splits those that are overloaded, onto
 * nodes that are idle. One node of a cluster does this, so that no two shares get the same idle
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

  /** An heir reads the whole run too, so its node needs this part of the donor's cores, idle. */
  private static final double LEAST_OF_DONORS_CORES = 0.5;

  private static final long LOOK_NANOS = Duration.ofMillis(900).toNanos();
  private static final long LATE_ANSWER_NANOS = Duration.ofSeconds(5).toNanos();

  private final Ledger ledger;
  private final Plans plans;
  private final Overloads overloads;
  private final Moves moves = new Moves(this::submit);
  private final SlowRacers slowRacers = new SlowRacers();
  private @Nullable Long lookedNanos;
  private long looks;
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
    if (!present.equals(members)) {
      members = present;
      membersChangedNanos = nowNanos;
      moves.membersChanged();
    }
    if (lookedNanos != null && nowNanos - lookedNanos < LOOK_NANOS) {
      return;
    }
    lookedNanos = nowNanos;
    looks++;
    for (Run run : decides ? ledger.view().runs() : List.<Run>of()) {
      if (!run.facts().finished() && JobPlacement.needsChecking(run)) {
        var review = new Review(run, plans.of(run), round, nowNanos);
        moves.review(run, review.plan, round, nowNanos);
        if (!review.replaceSlowRacers()) {
          review.splitOverloaded();
        }
      }
    }
    moves.endRound(nowNanos);
    slowRacers.endRound();
    overloads.forgetUnseen();
  }

  /** A command that is lost is made again in a later round. */
  @SuppressWarnings("FutureReturnValueIgnored")
  private void submit(Command.OfSpread command) {
    ledger.submit(command).orTimeout(1, TimeUnit.SECONDS);
  }

  private static List<String> names(List<Address> nodes) {
    return nodes.stream().map(Address::toString).toList();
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

    /** Returns whether any share is to get other racers. */
    boolean replaceSlowRacers() {
      if (plan.nodes().members().size() <= JobPlacement.RACERS * unfinished.size()) {
        return false;
      }
      unfinished.forEach(job -> round.expect(List.of(racerInTurn(job))));
      unfinished.forEach(job -> taken.addAll(plan.racers(job)));
      boolean replaced = false;
      for (Job job : plan.split().jobs()) {
        Share share = job.shareIn(run);
        List<Address> racers =
            unfinished.contains(job)
                    && run.spread().maySplit(share)
                    && (!seemsLevel(job) || slowRacers.suspects(job))
                ? slowRacers
                    .successors(job, plan, round, () -> soundIdleNodes(job), nowNanos)
                    .orElse(null)
                : null;
        if (racers != null) {
          LOG.log(Level.INFO, "The work on {0} moves to more cores: {1}", job.describe(), racers);
          submit(new Command.SplitShare(run.name(), share, List.of(names(racers))));
          taken.addAll(racers);
          replaced = true;
        }
      }
      taken.clear();
      return replaced;
    }

    /** Each look asks one racer, unless that gives cause for more. */
    private Address racerInTurn(Job job) {
      return plan.racers(job).get((int) (looks % plan.racers(job).size()));
    }

    private boolean seemsLevel(Job job) {
      return HealthRound.state(round.of(racerInTurn(job)), job) == NodeState.KEEPING_UP;
    }

    /** The plan would pass over a node that is marked slow. */
    private List<Address> soundIdleNodes(Job job) {
      round.expect(plan.ranking(job));
      return freeNodes(job).filter(node -> !plan.nodes().slow().contains(node)).toList();
    }

    void splitOverloaded() {
      if (plan.nodes().members().size() < JobPlacement.RACERS * (unfinished.size() + 1)) {
        return;
      }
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
          && !moves.wasLatelyCalledOff(job)
          && !seemsLevel(job)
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
      double leastCores = LEAST_OF_DONORS_CORES * round.mostCores(job, plan.ranking(job));
      return freeNodes(job).filter(node -> round.coresFor(job, node) >= leastCores).toList();
    }

    private Stream<Address> freeNodes(Job job) {
      Set<String> leaving = ledger.view().leaving();
      return plan.ranking(job).stream()
          .filter(node -> !taken.contains(node) && !leaving.contains(node.toString()))
          .filter(node -> isIdle(round.of(node), job));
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
              .map(Spreader::names)
              .toList();
      LOG.log(
          Level.INFO, "The work on {0} is too much, and is split: {1}", donor.describe(), racers);
      moves.splitsForOverload(donor);
      submit(new Command.SplitShare(run.name(), share, racers));
    }
  }
}
