package io.cutwatch.node.checking;

import io.cutwatch.checker.match.pattern.Assignment;
import io.cutwatch.ledger.Run;
import io.cutwatch.ledger.RunWatch;
import io.cutwatch.model.Arming;
import io.cutwatch.model.Share;
import io.cutwatch.model.Spread;
import io.cutwatch.node.peers.Job;
import io.cutwatch.watch.ConditionParser;
import io.cutwatch.watch.Name;
import io.cutwatch.watch.Term;
import io.cutwatch.watch.Variable;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.WeakHashMap;
import java.util.function.LongFunction;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The jobs that check a run's watches. Each has a share of the keys of every watch with a key
 * variable, and some of the other watches whole. Immutable.
 */
public final class Split {
  /** By condition, for as long as the ledger has it. Parsing costs far more than the rest here. */
  private static final Map<String, LongFunction<@Nullable Long>> BUCKETS =
      Collections.synchronizedMap(new WeakHashMap<>());

  private final Spread spread;
  private final long[] watchIds;
  private final List<Job> jobs;
  private final Map<String, List<Job>> jobsByWatch = new HashMap<>();

  public Split(Run run) {
    spread = run.spread();
    watchIds = run.watches().stream().mapToLong(RunWatch::id).toArray();
    jobs = spread.entries().stream().map(entry -> Job.of(run.name(), entry)).toList();
    for (RunWatch watch : run.watches()) {
      Long bucket = spread.size() == 1 ? null : bucketOf(watch);
      jobsByWatch.put(watch.name(), bucket == null ? jobs : jobsWith(bucket, run));
    }
  }

  private static List<Job> jobsWith(long bucket, Run run) {
    return run.spread().entries().stream()
        .filter(entry -> entry.share().has(bucket))
        .map(entry -> Job.of(run.name(), entry))
        .toList();
  }

  /**
   * Null if each of its keys has a bucket instead. Watches with variables that read the same flags
   * can share their work, so they stay together. Others go by their ids, which are given in turn.
   */
  private static @Nullable Long bucketOf(RunWatch watch) {
    return BUCKETS.computeIfAbsent(watch.spec().condition(), Split::bucketById).apply(watch.id());
  }

  private static LongFunction<@Nullable Long> bucketById(String condition) {
    List<Term> terms = ConditionParser.parse(condition).sides().toList();
    // A ring may have any keys.
    if (terms.stream().anyMatch(term -> !term.keyVariables().isEmpty() && !term.isCycle())) {
      return id -> null;
    }
    if (terms.stream().noneMatch(term -> term.process() instanceof Variable)) {
      return id -> id;
    }
    Stream<String> flags =
        terms.stream().map(t -> t.flag() + " " + (t.key() instanceof Name key ? key.text() : ""));
    long hash = JobPlacement.hash(flags.distinct().sorted().collect(Collectors.joining(" ")));
    return id -> hash;
  }

  /** Whether the share has more than one bucket's worth of work. */
  static boolean isDivisible(Share share, Run run) {
    List<@Nullable Long> buckets = run.watches().stream().map(Split::bucketOf).distinct().toList();
    return buckets.contains(null) || buckets.stream().filter(share::has).count() > 1;
  }

  /** What the share has of each of the watch's armings, if anything. */
  static List<Assignment> sharesOf(Share share, RunWatch watch) {
    Long bucket = share.equals(Share.WHOLE) ? null : bucketOf(watch);
    if (bucket != null && !share.has(bucket)) {
      return List.of();
    }
    Share keys = bucket == null ? share : Share.WHOLE;
    return watch.armings().stream().map(a -> new Assignment(a, keys.index(), keys.of())).toList();
  }

  /** All that the job has to check. */
  static List<Assignment> assignments(Job job, Run run) {
    Share share = job.shareIn(run);
    return run.watches().stream().flatMap(watch -> sharesOf(share, watch).stream()).toList();
  }

  /** By key, the id of each arming of which the job has a share. */
  public static Map<String, Long> armingIds(Job job, Run run) {
    return assignments(job, run).stream()
        .map(Assignment::arming)
        .collect(Collectors.toMap(Arming::key, Arming::id));
  }

  /** The run's spread and watches are still those that this was made from. */
  boolean isOf(Run run) {
    boolean same = spread.equals(run.spread()) && watchIds.length == run.watches().size();
    for (int i = 0; same && i < watchIds.length; i++) {
      same = watchIds[i] == run.watches().get(i).id();
    }
    return same;
  }

  /** Some may have no watch just now. */
  public List<Job> jobs() {
    return jobs;
  }

  /** The first job that has a watch, if any has. */
  public static Job leadOf(Run run) {
    List<Spread.Entry> entries = run.spread().entries();
    return Job.of(
        run.name(),
        entries.stream()
            .filter(
                entry ->
                    run.watches().stream()
                        .anyMatch(watch -> !sharesOf(entry.share(), watch).isEmpty()))
            .findFirst()
            .orElse(entries.get(0)));
  }

  /** Those that have a share of it; none if there is no such watch. */
  public List<Job> jobsOf(String watch) {
    return jobsByWatch.getOrDefault(watch, List.of());
  }

  /** Those with a watch that is not done with. */
  public Set<Job> unfinished(Run run) {
    Set<Job> unfinished = new HashSet<>();
    for (int i = 0; i < run.watches().size() && unfinished.size() < jobs.size(); i++) {
      if (JobPlacement.needsChecking(run.watches().get(i))) {
        unfinished.addAll(jobsOf(run.watches().get(i).name()));
      }
    }
    return unfinished;
  }
}
