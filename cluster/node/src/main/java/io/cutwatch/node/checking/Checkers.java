package io.cutwatch.node.checking;

import io.cutwatch.ledger.Run;
import io.cutwatch.model.WatchProgress;
import io.cutwatch.node.peers.Job;
import io.cutwatch.node.peers.NodeHealth;
import io.cutwatch.store.GrowthListener;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The checkers of this node, by job. It passes them the store's news. */
public final class Checkers implements GrowthListener {
  private static final Duration PROGRESS_PATIENCE = Duration.ofMillis(500);

  /** One question mostly leads to another. */
  private static final long KEEP_OPEN_NANOS = Duration.ofMinutes(2).toNanos();

  private final Map<Job, RunChecker> byJob = new ConcurrentHashMap<>();
  private final Map<Job, Long> askedNanos = new ConcurrentHashMap<>();
  private volatile Map<String, List<RunChecker>> readersByRun = Map.of();
  private volatile Runnable whenAsked = () -> {};

  @Override
  public void historyGrew(String run, long history, long length, long aliveMicros) {
    for (RunChecker reader : readersByRun.getOrDefault(run, List.of())) {
      reader.historyGrew(run, history, length, aliveMicros);
    }
  }

  void runIsNow(Run run) {
    checkersOf(run.name()).forEach(checker -> checker.runIsNow(run));
  }

  private Stream<RunChecker> checkersOf(String run) {
    return byJob.values().stream().filter(checker -> checker.job.run().equals(run));
  }

  /** Has the job's checker kept, or started, for the sake of questions. */
  void keepOpen(Job job) {
    askedNanos.put(job, System.nanoTime());
    whenAsked.run();
  }

  Set<Job> keptOpen() {
    askedNanos.values().removeIf(asked -> System.nanoTime() - asked > KEEP_OPEN_NANOS);
    return Set.copyOf(askedNanos.keySet());
  }

  void whenAsked(Runnable action) {
    whenAsked = action;
  }

  public @Nullable RunChecker find(Job job) {
    return byJob.get(job);
  }

  Set<Job> jobs() {
    return Set.copyOf(byJob.keySet());
  }

  void add(RunChecker checker) {
    byJob.put(checker.job, checker);
    listReaders();
  }

  RunChecker remove(Job job) {
    RunChecker removed = Objects.requireNonNull(byJob.remove(job));
    listReaders();
    return removed;
  }

  private void listReaders() {
    readersByRun =
        byJob.values().stream().collect(Collectors.groupingBy(checker -> checker.job.run()));
  }

  /** Of every share of a watch that is checked here. */
  public List<WatchProgress> progress(String run) {
    List<CompletableFuture<List<WatchProgress>>> asked =
        checkersOf(run).map(checker -> checker.progress(PROGRESS_PATIENCE)).toList();

    return asked.stream().flatMap(answer -> answer.join().stream()).toList();
  }

  /** That of the job's watch that is furthest behind; 0 if the job is not done here. */
  public long lagBytes(Job job) {
    RunChecker checker = find(job);
    List<WatchProgress> watches =
        checker == null ? List.of() : checker.progress(PROGRESS_PATIENCE).join();
    return watches.stream().mapToLong(WatchProgress::lagBytes).max().orElse(0);
  }

  public List<NodeHealth.Checking> health() {
    return byJob.values().stream().map(RunChecker::health).toList();
  }
}
