package io.cutwatch.node.checking;

import io.cutwatch.checker.match.Assignment;
import io.cutwatch.ledger.Run;
import io.cutwatch.ledger.Watch;
import io.cutwatch.node.peers.Job;
import io.cutwatch.watch.ConditionParser;
import io.cutwatch.watch.Variable;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.IntStream;

/**
 * The jobs that check a run's watches at its present spread. Every lane has a share of the keys of
 * a watch with a key variable, and the other watches are dealt out whole. Immutable.
 */
public final class Split {
  private final int spread;
  private final List<Long> watchIds;
  private final List<Job> jobs;
  private final Map<String, List<Job>> jobsByWatch = new HashMap<>();

  public Split(Run run) {
    spread = run.spread();
    watchIds = watchIds(run);
    jobs = IntStream.range(0, spread).mapToObj(lane -> new Job(run.name(), spread, lane)).toList();
    for (Watch watch : run.watches()) {
      jobsByWatch.put(
          watch.name(), hasKeyVariable(watch) ? jobs : List.of(jobs.get(laneOf(watch, spread))));
    }
  }

  private static List<Long> watchIds(Run run) {
    return run.watches().stream().map(Watch::id).toList();
  }

  private static boolean hasKeyVariable(Watch watch) {
    return ConditionParser.parse(watch.spec().condition()).terms().stream()
        .anyMatch(term -> term.key() instanceof Variable);
  }

  /** Ids are given in turn, so this is even, and does not change as other watches come and go. */
  private static int laneOf(Watch watch, int spread) {
    return Math.floorMod(watch.id(), spread);
  }

  /** The share of the watch that the job checks, if any. */
  static Optional<Assignment> shareOf(Job job, Watch watch) {
    if (hasKeyVariable(watch)) {
      return Optional.of(new Assignment(watch.spec(), watch.id(), job.lane(), job.spread()));
    }
    return laneOf(watch, job.spread()) == job.lane()
        ? Optional.of(new Assignment(watch.spec(), watch.id(), 0, 1))
        : Optional.empty();
  }

  /** The run's spread and watches are still those that this was made from. */
  boolean isOf(Run run) {
    return spread == run.spread() && watchIds.equals(watchIds(run));
  }

  /** Some may have no watch just now. */
  public List<Job> jobs() {
    return jobs;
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
}
