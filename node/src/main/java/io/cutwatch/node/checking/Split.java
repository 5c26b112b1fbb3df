package io.cutwatch.node.checking;

import io.cutwatch.checker.Lanes;
import io.cutwatch.ledger.Run;
import io.cutwatch.ledger.Watch;
import io.cutwatch.model.WatchSpec;
import io.cutwatch.node.peers.Job;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;

/** The jobs that check a run's watches at its present spread. Immutable. */
public final class Split {
  private static final List<Lanes.Place> UNDIVIDED = List.of(new Lanes.Place("", 0, 1));

  private final int spread;
  private final List<WatchSpec> specs;
  private final Map<String, List<Job>> jobsByWatch = new LinkedHashMap<>();
  private final Set<Job> jobs = new LinkedHashSet<>();
  private final Set<Job> keyed = new HashSet<>();

  public Split(Run run) {
    spread = run.spread();
    specs = specs(run);
    for (WatchSpec spec : specs) {
      List<Job> own = new ArrayList<>();
      for (Lanes.Place place : places(spec, spread)) {
        var job = new Job(run.name(), spread, place.lane());
        own.add(job);
        if (place.shares() > 1) {
          keyed.add(job);
        }
      }
      jobsByWatch.put(spec.name(), own);
      jobs.addAll(own);
    }
  }

  private static List<WatchSpec> specs(Run run) {
    return run.watches().stream().map(Watch::spec).toList();
  }

  private static List<Lanes.Place> places(WatchSpec spec, int spread) {
    return spread == 1 ? UNDIVIDED : Lanes.of(spec, spread);
  }

  /** The share of the watch that the job checks, if any. */
  static Optional<Lanes.Place> placeIn(Job job, WatchSpec spec) {
    return places(spec, job.spread()).stream()
        .filter(place -> place.lane().equals(job.lane()))
        .findFirst();
  }

  /** The run's spread and watches are still those that this was made from. */
  boolean isOf(Run run) {
    return spread == run.spread() && specs.equals(specs(run));
  }

  /** In an order that all nodes derive alike. */
  public List<Job> jobs() {
    return List.copyOf(jobs);
  }

  /** One for each share; none if there is no such watch. */
  public List<Job> jobsOf(String watch) {
    return jobsByWatch.getOrDefault(watch, List.of());
  }

  /** Those with a watch that is not done with. */
  Set<Job> unfinished(Run run) {
    Set<Job> unfinished = new HashSet<>();
    run.watches().stream()
        .filter(Placement::needsChecking)
        .forEach(watch -> unfinished.addAll(jobsOf(watch.name())));
    return unfinished;
  }

  /** It has a share of the keyed watches, which are the heaviest work. */
  public boolean isKeyed(Job job) {
    return keyed.contains(job);
  }
}
