package io.cutwatch.node.checking;

import io.cutwatch.checker.Lead;
import io.cutwatch.ledger.Run;
import io.cutwatch.model.Spread;
import io.cutwatch.node.peers.Job;
import io.cutwatch.wire.Address;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Stream;

/**
 * The order in which nodes take each job of a run. All nodes derive it alike. Immutable.
 *
 * <p>A job has the racers that the ledger names for it, if any. The rest is rendezvous hashing with
 * bounded loads: its racers are the nodes ranked best for it among those that do not yet have their
 * part, and are in different zones. The next node is in a third zone.
 */
public final class Plan {
  private final Split split;
  private final Candidates nodes;
  private final Map<Job, List<Address>> rankings = new HashMap<>();
  private final Map<Address, Integer> loads = new HashMap<>();

  public Plan(Run run, Candidates nodes) {
    this.split = new Split(run);
    this.nodes = nodes;
    Map<Job, List<Address>> racers = new LinkedHashMap<>();
    for (Spread.Entry entry : run.spread().entries()) {
      Job job = Job.of(run.name(), entry);
      rankings.put(job, JobPlacement.ranked(job, nodes.members()));
      racers.put(job, seatNamed(entry));
    }
    racers.forEach((job, seated) -> fillSeats(seated, ranking(job)));
    racers.forEach((job, seated) -> relieveSlow(seated, ranking(job)));
    racers.forEach((job, seated) -> rankings.put(job, withTheRest(seated, ranking(job))));
  }

  private List<Address> seatNamed(Spread.Entry entry) {
    List<Address> seated = new ArrayList<>();
    for (Address node : entry.racers().stream().map(Address::parse).toList()) {
      if (nodes.members().contains(node) && nodes.mayJoin(node, seated)) {
        seat(node, seated);
      }
    }
    return seated;
  }

  private void fillSeats(List<Address> seated, List<Address> ranked) {
    int part = seats() * split.jobs().size() / Math.max(1, ranked.size());
    while (seated.size() < seats()) {
      List<Address> allowed = ranked.stream().filter(node -> nodes.mayJoin(node, seated)).toList();
      int most = Math.max(part - 1, allowed.stream().mapToInt(this::load).min().orElseThrow());
      List<Address> free = allowed.stream().filter(node -> load(node) <= most).toList();
      boolean alone = split.jobs().size() == 1;
      seat(alone ? free.get(0) : Collections.min(free, nodes.largestZoneFirst(free)), seated);
    }
  }

  /** Two shares would slow a node more, so a slow racer with no idle successor only goes second. */
  private void relieveSlow(List<Address> seated, List<Address> ranked) {
    for (Address slow : seated.stream().filter(nodes.slow()::contains).toList()) {
      seated.remove(slow);
      Stream<Address> idle = ranked.stream().filter(n -> load(n) == 0 && !nodes.slow().contains(n));
      seat(idle.filter(node -> nodes.mayJoin(node, seated)).findFirst().orElse(slow), seated);
    }
  }

  private List<Address> withTheRest(List<Address> racers, List<Address> ranked) {
    Stream<Address> third = ranked.stream().filter(node -> nodes.isApart(node, racers)).limit(1);
    return Stream.of(racers.stream(), third, ranked.stream()).flatMap(s -> s).distinct().toList();
  }

  private void seat(Address node, List<Address> seated) {
    seated.add(node);
    loads.merge(node, 1, Integer::sum);
  }

  private int load(Address node) {
    return loads.getOrDefault(node, 0);
  }

  private int seats() {
    return Math.min(JobPlacement.RACERS, nodes.members().size());
  }

  boolean isOf(Run run, Candidates present) {
    return nodes.equals(present) && split.isOf(run);
  }

  Candidates nodes() {
    return nodes;
  }

  public Split split() {
    return split;
  }

  /** Every member, the racers first. A job that is not of this plan goes by the hash alone. */
  public List<Address> ranking(Job job) {
    return Objects.requireNonNullElseGet(
        rankings.get(job), () -> JobPlacement.ranked(job, nodes.members()));
  }

  public List<Address> racers(Job job) {
    return ranking(job).subList(0, seats());
  }

  /** While both racers keep up, each leads half, unless one is slow. */
  Lead leadOf(Job job, Address node) {
    int rank = rank(job, node);
    if (racers(job).stream().filter(racer -> !nodes.slow().contains(racer)).count() < 2) {
      return rank == 0 ? Lead.ALL : Lead.NONE;
    }
    return rank == 0 ? Lead.EVEN : rank == 1 ? Lead.ODD : Lead.NONE;
  }

  /** For work between a checker's steps: the racers first, but the second before the first. */
  public Comparator<Address> sparingTheFirst(Job job) {
    return Comparator.comparing((Address node) -> rank(job, node) != 1)
        .thenComparing(node -> rank(job, node));
  }

  /** How many nodes come before this one. */
  public int rank(Job job, Address node) {
    int rank = ranking(job).indexOf(node);
    return rank < 0 ? nodes.members().size() : rank;
  }
}
