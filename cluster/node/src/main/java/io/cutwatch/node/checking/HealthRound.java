package io.cutwatch.node.checking;

import io.cutwatch.model.Holdup;
import io.cutwatch.node.checking.JobPlacement.NodeState;
import io.cutwatch.node.peers.Job;
import io.cutwatch.node.peers.NodeHealth;
import io.cutwatch.node.peers.Peer;
import io.cutwatch.node.peers.Peers;
import io.cutwatch.wire.Address;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** How other nodes are doing, in one round. Each is asked once at most, and only if it matters. */
public final class HealthRound {
  private final Function<Collection<Address>, Map<Address, NodeHealth>> ask;
  private final Map<Address, NodeHealth> answers = new HashMap<>();
  private final Set<Address> asked = new HashSet<>();
  private final Set<Address> expected = new HashSet<>();

  public HealthRound(Peers peers) {
    this(nodes -> peers.ask(nodes, Peer::health));
  }

  /** {@code ask} leaves out the nodes that do not answer. */
  HealthRound(Function<Collection<Address>, Map<Address, NodeHealth>> ask) {
    this.ask = ask;
  }

  /** These are asked along with the next, so that the waits for silent nodes do not add up. */
  void expect(Collection<Address> nodes) {
    expected.addAll(nodes);
  }

  List<NodeState> states(Job job, List<Address> nodes) {
    hear(nodes);
    return nodes.stream().map(node -> state(answers.get(node), job)).toList();
  }

  /** Null if it does not answer. */
  @Nullable NodeHealth of(Address node) {
    hear(List.of(node));
    return answers.get(node);
  }

  /** Those of these nodes that do the job and are not down, in the same order. */
  Map<Address, NodeHealth.Checking> checkers(Job job, List<Address> nodes) {
    hear(nodes);
    Map<Address, NodeHealth.Checking> checkers = new LinkedHashMap<>();
    for (Address node : nodes) {
      NodeHealth health = answers.get(node);
      NodeHealth.Checking checking = health == null ? null : health.checking(job);
      if (checking != null && state(health, job) != NodeState.DOWN) {
        checkers.put(node, checking);
      }
    }
    return checkers;
  }

  /** How many of these nodes wait for a late host, or are checking what it has brought. */
  long countHeldUpByAHost(Job job, List<Address> nodes) {
    return checkers(job, nodes).values().stream()
        .filter(checking -> checking.problem() == null)
        .filter(checking -> isHeldUpByAHost(checking.pace()))
        .count();
  }

  static boolean isHeldUpByAHost(NodeHealth.Pace pace) {
    Holdup holdup = pace.holdup();
    return holdup != null && holdup.cause() == Holdup.Cause.HOST;
  }

  /**
   * How many of these nodes check the job, if all of those are behind for no other reason than its
   * work. Otherwise 0.
   */
  int countOverloaded(Job job, List<Address> nodes) {
    Collection<NodeHealth.Checking> all = checkers(job, nodes).values();
    return all.stream().allMatch(each -> each.behind() && each.problem() == null) ? all.size() : 0;
  }

  /** The most cores that one of these nodes has for the job. */
  double mostCores(Job job, List<Address> nodes) {
    return checkers(job, nodes).keySet().stream()
        .mapToDouble(node -> coresOf(node).available())
        .reduce(0, Math::max);
  }

  /** The cores that a node could give to the job: its idle ones, and any that do the job now. */
  double coresFor(Job job, Address node) {
    NodeHealth.Cores cores = coresOf(node);
    return checkers(job, List.of(node)).isEmpty() ? cores.idle() : cores.available();
  }

  NodeHealth.Cores coresOf(Address node) {
    NodeHealth health = of(node);
    return health == null ? NodeHealth.Cores.UNKNOWN : health.cores();
  }

  private void hear(List<Address> nodes) {
    expect(nodes);
    expected.removeAll(asked);
    if (!expected.isEmpty()) {
      answers.putAll(ask.apply(Set.copyOf(expected)));
      asked.addAll(expected);
    }
  }

  static NodeState state(@Nullable NodeHealth node, Job job) {
    if (node == null || !node.quorum().inTouch() || node.store().problem() != null) {
      return NodeState.DOWN;
    }
    NodeHealth.Checking checking = node.checking(job);
    if (checking != null && checking.problem() != null) {
      if (checking.failures() > 0) {
        return NodeState.DOWN;
      }
      // One that has just stepped in waits for its mirror. So would the next, and so on to the
      // last.
      return checking.behind() ? NodeState.HELD_UP : NodeState.BEHIND;
    }
    // Its mirror fetches what its store lacks, if another store offers that.
    return checking != null && !checking.behind() && !node.store().unfillable()
        ? NodeState.KEEPING_UP
        : NodeState.BEHIND;
  }
}
