package io.cutwatch.node.checking;

import io.cutwatch.checker.match.Assignment;
import io.cutwatch.ledger.Run;
import io.cutwatch.ledger.Watch;
import io.cutwatch.node.peers.Job;
import io.cutwatch.watch.ConditionParser;
import io.cutwatch.watch.Name;
import io.cutwatch.watch.Term;
import io.cutwatch.watch.Variable;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.IntStream;

/**
 * The jobs that check a run's watches at its present spread. Each ordinary lane has a share of the
 * keys of every watch with a key variable, and some of the watches that name their processes. Any
 * other watch may follow thousands, so it goes to a wide lane, where it cannot hold those up.
 * Immutable.
 */
public final class Split {
  private static final int LANES_PER_WIDE_LANE = 3;

  private final int spread;
  private final List<Long> watchIds;
  private final List<Job> jobs;
  private final Map<String, List<Job>> jobsByWatch = new HashMap<>();

  public Split(Run run) {
    spread = run.spread();
    watchIds = watchIds(run);
    jobs =
        IntStream.range(0, spread + wideLanes(spread))
            .mapToObj(lane -> new Job(run.name(), spread, lane))
            .toList();
    for (Watch watch : run.watches()) {
      jobsByWatch.put(watch.name(), lanesOf(watch, spread).stream().map(jobs::get).toList());
    }
  }

  private static List<Long> watchIds(Run run) {
    return run.watches().stream().map(Watch::id).toList();
  }

  private static int wideLanes(int spread) {
    return spread == 1 ? 0 : (spread + LANES_PER_WIDE_LANE - 1) / LANES_PER_WIDE_LANE;
  }

  /** Ids are given in turn, so this is even, and does not change as other watches come and go. */
  private static List<Integer> lanesOf(Watch watch, int spread) {
    if (spread == 1) {
      return List.of(0);
    }
    List<Term> terms = ConditionParser.parse(watch.spec().condition()).terms();
    if (terms.stream().anyMatch(term -> term.key() instanceof Variable)) {
      return IntStream.range(0, spread).boxed().toList();
    }
    return terms.stream().allMatch(term -> term.process() instanceof Name)
        ? List.of(Math.floorMod(watch.id(), spread))
        : List.of(spread + Math.floorMod(watch.id(), wideLanes(spread)));
  }

  /** The share of each of the watch's armings that the job checks, if any. */
  static List<Assignment> sharesOf(Job job, Watch watch) {
    List<Integer> lanes = lanesOf(watch, job.spread());
    int share = lanes.indexOf(job.lane());
    return share < 0
        ? List.of()
        : watch.armings().stream().map(each -> new Assignment(each, share, lanes.size())).toList();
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
