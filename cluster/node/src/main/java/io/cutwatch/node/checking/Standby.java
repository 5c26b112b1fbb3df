package io.cutwatch.node.checking;

import io.cutwatch.checker.Lead;
import io.cutwatch.ledger.LedgerView;
import io.cutwatch.ledger.Run;
import io.cutwatch.node.checking.JobPlacement.NodeState;
import io.cutwatch.node.peers.Job;
import io.cutwatch.node.peers.NodeHealth;
import io.cutwatch.wire.Address;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;

/**
 * Decides which jobs this node does. For a job of which it is not one of the racers, it asks the
 * nodes ahead how they are doing, and steps in while they are down or behind. A job that it is to
 * give up, since the members have changed, goes on until its successors are as far. The first node
 * that would step in is the job's <em>keeper</em>, and copies a racer's snapshots.
 */
public final class Standby {
  /** Only so many are asked. If all of those are down, every other node steps in. */
  private static final int MAX_ASKED = 8;

  /** A racer's partner covers for it meanwhile. */
  private static final long STEP_IN_NANOS = Duration.ofSeconds(1).toNanos();

  /** Racers in cold JVMs start slowly, and a newcomer would be no faster. */
  private static final long STEP_IN_FOR_LAG_NANOS = Duration.ofSeconds(15).toNanos();

  /** Stepping in again would mean catching up again. */
  private static final long STEP_OUT_NANOS = Duration.ofSeconds(15).toNanos();

  /** A job that has been handed over does not come back, so it need not linger. */
  private static final long HAND_OVER_NANOS = Duration.ofSeconds(3).toNanos();

  /**
   * A node asks the racers at this interval times about the square of its distance from them in the
   * ranking, so that the questions of all nodes add up to few.
   */
  private static final long LOOK_NANOS = Duration.ofSeconds(1).toNanos();

  /** A smaller cluster has no majority once both racers are down. */
  private static final int LEAST_NODES_TO_KEEP = 4;

  /** A keeper sits out a pause or an election, since starting over means copying it all. */
  private static final long KEEP_ON_NANOS = Duration.ofSeconds(5).toNanos();

  private enum Role {
    RACING,
    HANDING_OVER,
    STEPPED_IN,
    WATCHING
  }

  /** {@code agreedNanos} is when the nodes' health was last found to agree with the role. */
  private record Decision(Role role, long agreedNanos, boolean doubted) {}

  /** The node that a keeper copies from, and when that was last found to be right. */
  private record Source(Address node, long agreedNanos) {}

  private final Address self;
  private final LedgerView ledger;
  private final Plans plans;
  private volatile Map<Job, Decision> decisions = Map.of();

  /** The jobs that neither its partner nor a node ahead of it is keeping up with. */
  private volatile Set<Job> uncovered = Set.of();

  private volatile Map<Job, Source> kept = Map.of();

  public Standby(LedgerView ledger, Plans plans) {
    this.self = plans.self();
    this.ledger = ledger;
    this.plans = plans;
  }

  /** The checking that this node should be doing for a run. Any thread may ask. */
  public Set<Job> jobs(Run run) {
    Set<Job> jobs = new HashSet<>();
    if (JobPlacement.needsChecking(run)) {
      Plan plan = plans.of(run);
      Set<Job> unfinished = plan.split().unfinished(run);
      unfinished.stream().filter(job -> plan.racers(job).contains(self)).forEach(jobs::add);
      decisions.forEach(
          (job, decision) -> {
            if (unfinished.contains(job) && decision.role() != Role.WATCHING) {
              jobs.add(job);
            }
          });
    }
    return jobs;
  }

  /** What this node is to match at once, if it does the job. Any thread may ask. */
  public Lead leadOf(Job job) {
    Run run = ledger.findRun(job.run()).orElse(null);
    return run == null || uncovered.contains(job) ? Lead.ALL : plans.of(run).leadOf(job, self);
  }

  /** The jobs that this node is the keeper of, each with the node to copy from. */
  public Map<Job, Address> kept() {
    return kept.entrySet().stream()
        .collect(Collectors.toMap(Map.Entry::getKey, each -> each.getValue().node()));
  }

  /**
   * Asks the nodes that matter, revises the decisions, and returns whether this node's part has
   * changed. One thread at a time.
   */
  public boolean review(HealthRound round, long nowNanos) {
    Map<Job, Source> nowKept = new HashMap<>();
    Map<Job, Decision> revised = new HashMap<>();
    Set<Job> nowUncovered = new HashSet<>();
    List<Runnable> judgements = new ArrayList<>();
    for (Run run : ledger.runs().stream().filter(JobPlacement::needsChecking).toList()) {
      Plan plan = plans.of(run);
      for (Job job : plan.split().unfinished(run)) {
        Decision last = decisions.getOrDefault(job, new Decision(Role.WATCHING, nowNanos, false));
        int rank = plan.rank(job, self);
        List<Address> ahead = plan.ranking(job).subList(0, Math.min(rank, MAX_ASKED));
        if (last.role() != Role.WATCHING) {
          List<Address> others = rank > 0 ? ahead : plan.racers(job).stream().skip(1).toList();
          round.expect(others);
          judgements.add(() -> addIfUncovered(job, round.states(job, others), nowUncovered));
        }
        if (rank < JobPlacement.RACERS) {
          revised.put(job, new Decision(Role.RACING, nowNanos, false));
        } else if (isDue(last, rank - JobPlacement.RACERS, nowNanos)) {
          round.expect(plan.racers(job));
          judgements.add(
              () -> {
                Decision next = judge(run, job, last, ahead, round, nowNanos);
                revised.put(job, next);
                if (next.role() == Role.WATCHING
                    && rank < Plans.LIKELY
                    && plan.ranking(job).size() >= LEAST_NODES_TO_KEEP) {
                  steadySource(job, sourceToKeep(job, ahead, round), nowNanos)
                      .ifPresent(source -> nowKept.put(job, source));
                }
              });
        } else {
          revised.put(job, last);
          nowKept.computeIfAbsent(job, kept::get);
        }
      }
    }
    judgements.forEach(Runnable::run);
    boolean changed = !roles(revised).equals(roles(decisions)) || !nowUncovered.equals(uncovered);
    decisions = revised;
    uncovered = nowUncovered;
    kept = nowKept;
    return changed;
  }

  private static Map<Job, Role> roles(Map<Job, Decision> decisions) {
    return decisions.entrySet().stream()
        .collect(Collectors.toMap(Map.Entry::getKey, each -> each.getValue().role()));
  }

  private Optional<Source> steadySource(Job job, Optional<Address> best, long nowNanos) {
    return Optional.ofNullable(kept.get(job))
        .filter(last -> !best.equals(Optional.of(last.node())))
        .filter(last -> nowNanos - last.agreedNanos() < KEEP_ON_NANOS)
        .or(() -> best.map(node -> new Source(node, nowNanos)));
  }

  /**
   * Empty if a node ahead is free to be the keeper. Another source would mean copying it all again.
   * At first it is the last of those that check, since snapshots take a little of its time.
   */
  private Optional<Address> sourceToKeep(Job job, List<Address> ahead, HealthRound round) {
    for (Address node : ahead.subList(JobPlacement.RACERS, ahead.size())) {
      NodeHealth health = round.of(node);
      if (health != null
          && health.checking(job) == null
          && HealthRound.state(health, job) != NodeState.DOWN) {
        return Optional.empty();
      }
    }
    Set<Address> checkers = round.checkers(job, ahead).keySet();
    return Optional.ofNullable(kept.get(job))
        .map(Source::node)
        .filter(checkers::contains)
        .or(() -> checkers.stream().limit(JobPlacement.RACERS).reduce((first, second) -> second));
  }

  private static void addIfUncovered(Job job, List<NodeState> ahead, Set<Job> jobs) {
    if (!ahead.contains(NodeState.KEEPING_UP)) {
      jobs.add(job);
    }
  }

  private static boolean isDue(Decision last, long distance, long nowNanos) {
    return last.role() != Role.WATCHING
        || last.doubted()
        || nowNanos - last.agreedNanos() >= distance * (distance + 1) * LOOK_NANOS;
  }

  private Decision judge(
      Run run, Job job, Decision last, List<Address> ahead, HealthRound round, long nowNanos) {
    List<NodeState> states = round.states(job, ahead.subList(0, JobPlacement.RACERS));
    if (Collections.frequency(states, NodeState.KEEPING_UP) < JobPlacement.RACERS) {
      states = round.states(job, ahead);
    }
    boolean goesOn = states.contains(NodeState.KEEPING_UP) || states.contains(NodeState.BEHIND);
    boolean needed = JobPlacement.mustCheck(run.spread(), states);
    int up = states.size() - Collections.frequency(states, NodeState.DOWN);
    List<Address> asked = ahead.subList(0, states.size());
    int overloaded = round.countOverloaded(job, asked);
    // The partner of an overloaded racer is mostly overloaded too, and only late with its answer.
    boolean isLoss =
        up < JobPlacement.RACERS && (overloaded == 0 || round.countHeldUpByAHost(job, asked) > 0);
    long stepInNanos = isLoss ? STEP_IN_NANOS : STEP_IN_FOR_LAG_NANOS;
    if (overloaded == JobPlacement.RACERS) {
      // A third checker would have the same work and a later start.
      needed = last.role() != Role.WATCHING && !isOvertaken(job, ahead, round);
    }
    needed = needed && !(goesOn && isBehindWithOwn(run, round));
    if (kept.containsKey(job)
        && ahead.stream().allMatch(node -> round.of(node) == null)
        && !isBehindWithOwn(run, round)) {
      stepInNanos = 0;
    }
    return switch (last.role()) {
      case WATCHING -> {
        // A newcomer would have the same outage to go through, and a later start.
        boolean helps = needed && round.countHeldUpByAHost(job, ahead) < JobPlacement.RACERS;
        yield move(last, Role.WATCHING, helps, Role.STEPPED_IN, stepInNanos, nowNanos);
      }
      case STEPPED_IN ->
          move(
              last,
              Role.STEPPED_IN,
              !needed && !isAnyBorrowing(job, ahead, round),
              Role.WATCHING,
              ownJobs(run).isEmpty() ? STEP_OUT_NANOS : HAND_OVER_NANOS,
              nowNanos);
      case RACING, HANDING_OVER ->
          move(
              last,
              Role.HANDING_OVER,
              isOvertaken(job, ahead, round) && !isAnyBorrowing(job, ahead, round),
              Role.WATCHING,
              HAND_OVER_NANOS,
              nowNanos);
    };
  }

  /** Such a racer would be lost along with its lender, which may even be this node. */
  private static boolean isAnyBorrowing(Job job, List<Address> ahead, HealthRound round) {
    return round.checkers(job, ahead.subList(0, JobPlacement.RACERS)).values().stream()
        .anyMatch(NodeHealth.Checking::borrowing);
  }

  /**
   * In an overload the successors may never be level while this node's other shares are starved.
   */
  private boolean isOvertaken(Job job, List<Address> ahead, HealthRound round) {
    NodeHealth.Checking own = round.checkers(job, List.of(self)).get(self);
    long further =
        own == null || !own.behind()
            ? 0
            : round.checkers(job, ahead).values().stream()
                .filter(
                    other ->
                        other.pace().saved() && other.pace().lagBytes() <= own.pace().lagBytes())
                .count();
    int level = Collections.frequency(round.states(job, ahead), NodeState.KEEPING_UP);
    return Math.max(further, level) >= JobPlacement.RACERS;
  }

  /** Those of which this node is a racer, and which any other job would slow. */
  private List<Job> ownJobs(Run run) {
    Plan plan = plans.of(run);
    return plan.split().jobs().stream().filter(job -> plan.racers(job).contains(self)).toList();
  }

  /** Overloaded nodes answer late, and would otherwise all step in for each other. */
  private boolean isBehindWithOwn(Run run, HealthRound round) {
    return ownJobs(run).stream()
        .flatMap(job -> round.checkers(job, List.of(self)).values().stream())
        .anyMatch(NodeHealth.Checking::behind);
  }

  /** Moves to the next role once there has been cause for so long. */
  private static Decision move(
      Decision last, Role role, boolean cause, Role next, long delayNanos, long nowNanos) {
    if (!cause) {
      return new Decision(role, nowNanos, false);
    }
    // A node that looks seldom cannot tell for how long there has been cause.
    long sinceNanos =
        last.doubted()
            ? last.agreedNanos()
            : Math.max(last.agreedNanos() - nowNanos, -LOOK_NANOS / 2) + nowNanos;
    return nowNanos - sinceNanos >= delayNanos
        ? new Decision(next, nowNanos, false)
        : new Decision(role, sinceNanos, true);
  }
}
