package io.cutwatch.node.checking;

import io.cutwatch.api.Timing;
import io.cutwatch.model.Pieces;
import io.cutwatch.model.WatchProgress;
import io.cutwatch.node.peers.Job;
import io.cutwatch.node.peers.NodeHealth;
import io.cutwatch.store.bytes.GrowthListener;
import io.cutwatch.wire.Page;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** The checkers of this node, by job. It passes them the store's news. Thread-safe. */
public final class Checkers implements GrowthListener {
  private static final Duration PROGRESS_PATIENCE = Duration.ofMillis(500);

  private final Map<Job, RunChecker> byJob = new ConcurrentHashMap<>();

  private final Set<Job> asked = ConcurrentHashMap.newKeySet();
  private volatile Map<String, List<RunChecker>> byRun = Map.of();
  private volatile Runnable whenAsked = () -> {};

  @Override
  public void historyGrew(String run, long history, long length, long aliveMicros) {
    for (RunChecker checker : of(run)) {
      checker.historyGrew(history, length, aliveMicros);
    }
  }

  @Override
  public void pageConfirmed(String run, Pieces page, Page.Transit transit) {
    for (RunChecker checker : of(run)) {
      checker.offer(page, transit.sentMicros(), transit.receivedMicros());
    }
  }

  List<RunChecker> of(String run) {
    return byRun.getOrDefault(run, List.of());
  }

  /** Has the job's checker kept, or started, for the sake of questions. */
  void keepOpen(Job job) {
    asked.add(job);
    whenAsked.run();
  }

  /** The jobs that have been asked about since the last call. */
  List<Job> takeAsked() {
    List<Job> taken = new ArrayList<>(asked);
    taken.forEach(asked::remove);
    return taken;
  }

  void whenAsked(Runnable action) {
    whenAsked = action;
  }

  @Nullable RunChecker find(Job job) {
    return byJob.get(job);
  }

  Set<Job> jobs() {
    return byJob.keySet();
  }

  void add(RunChecker checker) {
    byJob.put(checker.job, checker);
    groupByRun();
  }

  RunChecker remove(Job job) {
    RunChecker removed = Objects.requireNonNull(byJob.remove(job));
    groupByRun();
    return removed;
  }

  private void groupByRun() {
    byRun = byJob.values().stream().collect(Collectors.groupingBy(checker -> checker.job.run()));
  }

  /** Of every share of a watch that is checked here. */
  public List<WatchProgress> progress(String run) {
    List<CompletableFuture<List<WatchProgress>>> answers =
        of(run).stream().map(checker -> checker.progress(PROGRESS_PATIENCE)).toList();

    return answers.stream().flatMap(answer -> answer.join().stream()).toList();
  }

  /** Of the latest live detections that this node has committed. */
  public List<Timing> timings(String run) {
    return of(run).stream().flatMap(checker -> checker.timings().stream()).toList();
  }

  public List<NodeHealth.Checking> health() {
    return byJob.values().stream().map(RunChecker::health).toList();
  }
}
