package io.cutwatch.node.retention;

import io.cutwatch.checker.base.Needs;
import io.cutwatch.ledger.Ledger;
import io.cutwatch.ledger.Retention;
import io.cutwatch.ledger.Run;
import io.cutwatch.model.BadInputException;
import io.cutwatch.node.checking.Checkpoints;
import io.cutwatch.node.histories.StoredHistories;
import io.cutwatch.node.peers.Job;
import io.cutwatch.node.peers.Peers;
import io.cutwatch.node.waiting.UnavailableException;
import io.cutwatch.os.Daemons;
import java.io.UncheckedIOException;
import java.lang.System.Logger.Level;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import java.util.function.Predicate;

/** Looks after the runs that have a retention, on threads of its own. */
public final class Retainer implements AutoCloseable {
  private static final System.Logger LOG = System.getLogger(Retainer.class.getName());
  private static final long REVIEW_MILLIS = 200;

  record Parts(
      Ledger ledger,
      StoredHistories store,
      Checkpoints checkpoints,
      Peers peers,
      Predicate<Job> isFirst,
      Function<Runnable, Future<?>> inBackground) {}

  private final Parts parts;
  private final Map<String, RunRetainer> runs = new ConcurrentHashMap<>();
  private final ScheduledExecutorService reviews =
      Executors.newSingleThreadScheduledExecutor(Daemons.named("retention"));
  private final ScheduledExecutorService making =
      Executors.newSingleThreadScheduledExecutor(Daemons.named("base-maker"));

  /** {@code isFirst} says whether this node is the first of those that do a job. */
  public Retainer(
      Ledger ledger,
      StoredHistories store,
      Checkpoints checkpoints,
      Peers peers,
      Predicate<Job> isFirst) {
    parts =
        new Parts(
            ledger, store, checkpoints, peers, isFirst, task -> making.submit(() -> attempt(task)));
  }

  /** Call it once the ledger has caught up. */
  @SuppressWarnings("FutureReturnValueIgnored") // attempt() logs the failures.
  public void start() {
    reviews.scheduleWithFixedDelay(
        () -> attempt(this::review), 0, REVIEW_MILLIS, TimeUnit.MILLISECONDS);
  }

  private void review() {
    List<Run> retained =
        parts.ledger().view().runs().stream().filter(run -> run.retention() != null).toList();
    runs.keySet().retainAll(retained.stream().map(Run::name).toList());
    for (Run run : retained) {
      long nowMicros = System.currentTimeMillis() * 1_000;
      RunRetainer own =
          runs.computeIfAbsent(run.name(), name -> new RunRetainer(parts, name, nowMicros));
      attempt(() -> own.review(run, Objects.requireNonNull(run.retention()), nowMicros));
    }
  }

  /** A failure only puts the trimming off until the next try. */
  private static void attempt(Runnable task) {
    try {
      task.run();
    } catch (BadInputException | UnavailableException | UncheckedIOException e) {
      LOG.log(Level.DEBUG, "Trimming must wait", e);
    } catch (RuntimeException | OutOfMemoryError e) {
      boolean closing = Thread.currentThread().isInterrupted();
      LOG.log(closing ? Level.DEBUG : Level.ERROR, "Cannot trim a run", e);
    }
  }

  /** What this node last found to hold the run's trimming back. */
  public List<Needs.Hold> holds(String name) {
    RunRetainer run = runs.get(name);
    Retention retention = parts.ledger().view().findRun(name).map(Run::retention).orElse(null);
    return run == null || retention == null ? List.of() : run.holds(retention);
  }

  @Override
  public void close() {
    reviews.shutdownNow();
    making.shutdownNow();
  }
}
