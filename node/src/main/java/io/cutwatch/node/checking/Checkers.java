package io.cutwatch.node.checking;

import io.cutwatch.ledger.Run;
import io.cutwatch.model.WatchProgress;
import io.cutwatch.node.peers.NodeHealth;
import io.cutwatch.store.GrowthListener;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;

/** The checkers that are at work on this node, by run. It passes them the store's news. */
public final class Checkers implements GrowthListener {
  private static final Duration PROGRESS_PATIENCE = Duration.ofMillis(500);

  /** One question mostly leads to another. */
  private static final long KEEP_OPEN_NANOS = Duration.ofMinutes(2).toNanos();

  private final Map<String, RunChecker> byRun = new ConcurrentHashMap<>();
  private final Map<String, Long> askedNanos = new ConcurrentHashMap<>();
  private volatile Runnable whenAsked = () -> {};

  @Override
  public void historyGrew(String run, long history, long length, long aliveMicros) {
    RunChecker checker = byRun.get(run);
    if (checker != null) {
      checker.historyGrew(run, history, length, aliveMicros);
    }
  }

  void runIsNow(Run run) {
    RunChecker checker = byRun.get(run.name());
    if (checker != null) {
      checker.runIsNow(run);
    }
  }

  /** Has the run's checker kept, or started, for the sake of questions. */
  void keepOpen(String run) {
    askedNanos.put(run, System.nanoTime());
    whenAsked.run();
  }

  boolean isKeptOpen(String run) {
    askedNanos.values().removeIf(asked -> System.nanoTime() - asked > KEEP_OPEN_NANOS);
    return askedNanos.containsKey(run);
  }

  void whenAsked(Runnable action) {
    whenAsked = action;
  }

  public @Nullable RunChecker find(String run) {
    return byRun.get(run);
  }

  Set<String> runs() {
    return Set.copyOf(byRun.keySet());
  }

  void add(String run, RunChecker checker) {
    byRun.put(run, checker);
  }

  RunChecker remove(String run) {
    return Objects.requireNonNull(byRun.remove(run));
  }

  /** Empty if the run is not checked here. */
  public List<WatchProgress> progress(String run) {
    RunChecker checker = byRun.get(run);
    return checker == null ? List.of() : checker.progress(PROGRESS_PATIENCE);
  }

  public List<NodeHealth.Checking> health() {
    return byRun.values().stream().map(RunChecker::health).toList();
  }
}
