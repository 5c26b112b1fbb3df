package io.cutwatch.node.checking;

import io.cutwatch.ledger.Run;
import io.cutwatch.node.peers.Job;
import io.cutwatch.wire.Address;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;

/**
 * The order in which nodes take each job of a run. All nodes derive it alike. Immutable.
 *
 * <p>It is rendezvous hashing with bounded loads: a job's racers are the nodes ranked best for it
 * among those that do not yet have their part.
 */
public final class Plan {
  private final Split split;
  private final List<Address> members;
  private final Map<Job, List<Address>> rankings = new HashMap<>();

  public Plan(Run run, List<Address> members) {
    this.split = new Split(run);
    this.members = members;
    Map<Address, Integer> loads = new HashMap<>();
    int racers = Math.min(JobPlacement.RACERS, members.size());
    int seats = racers * split.jobs().size();
    int part = seats / Math.max(1, members.size());
    for (Job job : split.jobs()) {
      List<Address> ranking = new ArrayList<>(JobPlacement.ranked(job, members));
      List<Address> chosen =
          ranking.stream()
              .sorted(Comparator.comparingInt(n -> Math.max(part - 1, loads.getOrDefault(n, 0))))
              .limit(racers)
              .toList();
      chosen.forEach(node -> loads.merge(node, 1, Integer::sum));
      ranking.removeAll(chosen);
      ranking.addAll(0, chosen);
      rankings.put(job, List.copyOf(ranking));
    }
  }

  boolean isOf(Run run, List<Address> present) {
    return members.equals(present) && split.isOf(run);
  }

  public Split split() {
    return split;
  }

  /** Every member, the racers first. A job that is not of this plan goes by the hash alone. */
  public List<Address> ranking(Job job) {
    return Objects.requireNonNullElseGet(
        rankings.get(job), () -> JobPlacement.ranked(job, members));
  }

  public List<Address> racers(Job job) {
    return ranking(job).subList(0, Math.min(JobPlacement.RACERS, members.size()));
  }

  /** How many nodes come before this one. */
  public int rank(Job job, Address node) {
    int rank = ranking(job).indexOf(node);
    return rank < 0 ? members.size() : rank;
  }
}
