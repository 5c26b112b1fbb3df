package io.cutwatch.node.checking;

import io.cutwatch.node.peers.Job;
import io.cutwatch.node.peers.NodeHealth;
import io.cutwatch.wire.Address;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Supplier;

/**
 * Finds the racers that are behind for want of cores, and nodes to replace them. For one thread.
 */
final class SlowRacers {
  /** A successor has the same work and a later start, so it needs so many times the cores. */
  private static final double CORES_TO_OVERTAKE = 1.4;

  /** Longer than a reading of the cores takes. */
  private static final long PROBATION_NANOS = Duration.ofMillis(2_500).toNanos();

  private final Spells slowSpells = new Spells();

  /**
   * Better racers for the job, once there have been such for a while.
   *
   * @param idle the nodes that could take it, the best first
   */
  Optional<List<Address>> successors(
      Job job, Plan plan, HealthRound round, Supplier<List<Address>> idle, long nowNanos) {
    List<Address> racers = new ArrayList<>(plan.racers(job));
    List<Address> behind =
        round.checkers(job, racers).entrySet().stream()
            .filter(each -> lacksTime(each.getValue()))
            .map(Map.Entry::getKey)
            .sorted(Comparator.comparingDouble(node -> round.coresOf(node).available()))
            .toList();
    for (Address slow : behind) {
      List<Address> partners = racers.stream().filter(node -> !node.equals(slow)).toList();
      idle.get().stream()
          .filter(node -> plan.nodes().mayJoin(node, partners) && !behind.contains(node))
          .filter(node -> wouldOvertake(node, round.coresOf(slow), job, round))
          .findFirst()
          .ifPresent(node -> racers.set(racers.indexOf(slow), node));
    }
    boolean found = !racers.equals(plan.racers(job));
    // A starved node often answers late.
    boolean isUnheard = suspects(job) && racers.stream().anyMatch(node -> round.of(node) == null);
    long slowNanos = slowSpells.update(job, found || isUnheard, nowNanos);
    racers.sort(Comparator.comparing(behind::contains));
    return found && slowNanos >= PROBATION_NANOS ? Optional.of(racers) : Optional.empty();
  }

  /** Both also store, so all their cores compare. On one full machine, none would be idle. */
  private static boolean wouldOvertake(
      Address node, NodeHealth.Cores slow, Job job, HealthRound round) {
    return slow.available() > 0
        && round.coresOf(node).available() > CORES_TO_OVERTAKE * slow.available()
        && round.coresFor(job, node) > slow.own();
  }

  private static boolean lacksTime(NodeHealth.Checking checking) {
    return checking.behind()
        && checking.problem() == null
        && !HealthRound.isHeldUpByAHost(checking.pace());
  }

  boolean suspects(Job job) {
    return slowSpells.heldLastRound(job);
  }

  void endRound() {
    slowSpells.endRound();
  }
}
