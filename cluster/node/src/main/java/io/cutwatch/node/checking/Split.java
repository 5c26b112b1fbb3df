package io.cutwatch.node.checking;

import io.cutwatch.checker.match.pattern.Assignment;
import io.cutwatch.ledger.Run;
import io.cutwatch.ledger.RunWatch;
import io.cutwatch.model.Arming;
import io.cutwatch.model.Spread;
import io.cutwatch.node.peers.Job;
import io.cutwatch.watch.ConditionParser;
import io.cutwatch.watch.Term;
import io.cutwatch.watch.Variable;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.IntSupplier;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/**
 * The jobs that check a run's watches. Each has a share of the keys of every watch with a key
 * variable, and some of the other watches whole. Immutable.
 */
public final class Split {
  /** This allows for busy processes, since a run's spread cannot be raised later. */
  private static final int PROCESSES_PER_CORE = 300;

  private final int spread;
  private final List<Long> watchIds;
  private final List<Job> jobs;
  private final Map<String, List<Job>> jobsByWatch = new HashMap<>();

  public Split(Run run) {
    spread = run.spread();
    watchIds = watchIds(run);
    jobs =
        IntStream.range(0, spread).mapToObj(share -> new Job(run.name(), spread, share)).toList();
    for (RunWatch watch : run.watches()) {
      jobsByWatch.put(watch.name(), placesOf(watch, spread).stream().map(jobs::get).toList());
    }
  }

  private static List<Long> watchIds(Run run) {
    return run.watches().stream().map(RunWatch::id).toList();
  }

  /**
   * Into how many shares a run is divided, unless the user says. Every share reads the whole run,
   * so it gets no more than its size calls for, nor more than have nodes to themselves.
   */
  public static int spreadFor(int processes, int nodes, IntSupplier coresPerNode) {
    int most = nodes / JobPlacement.RACERS;
    if (most <= 1 || processes <= PROCESSES_PER_CORE) {
      return 1;
    }
    int perShare = PROCESSES_PER_CORE * coresPerNode.getAsInt();
    return Math.min(Math.min(most, Spread.MAX), (processes + perShare - 1) / perShare);
  }

  /** Ids are given in turn, so this is even, and does not change as other watches come and go. */
  private static List<Integer> placesOf(RunWatch watch, int spread) {
    if (spread == 1) {
      return List.of(0);
    }
    List<Term> terms = ConditionParser.parse(watch.spec().condition()).terms();
    if (terms.stream().anyMatch(term -> term.key() instanceof Variable)) {
      return IntStream.range(0, spread).boxed().toList();
    }
    return List.of(Math.floorMod(watch.id(), spread));
  }

  /** The share of each of the watch's armings that the job checks, if any. */
  static List<Assignment> sharesOf(Job job, RunWatch watch) {
    List<Integer> places = placesOf(watch, job.shares());
    int share = places.indexOf(job.share());
    return share < 0
        ? List.of()
        : watch.armings().stream().map(each -> new Assignment(each, share, places.size())).toList();
  }

  /** By key, the id of each arming of which the job has a share. */
  public static Map<String, Long> armingIds(Job job, Run run) {
    return run.watches().stream()
        .flatMap(watch -> sharesOf(job, watch).stream())
        .map(Assignment::arming)
        .collect(Collectors.toMap(Arming::key, Arming::id));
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
        .filter(JobPlacement::needsChecking)
        .forEach(watch -> unfinished.addAll(jobsOf(watch.name())));
    return unfinished;
  }
}
