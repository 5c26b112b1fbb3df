package io.cutwatch.node.checking;

import io.cutwatch.checker.Lead;
import io.cutwatch.ledger.LedgerListener;
import io.cutwatch.ledger.LedgerView;
import io.cutwatch.ledger.Run;
import io.cutwatch.node.peers.Job;
import java.io.IOException;
import java.lang.System.Logger.Level;
import java.time.Duration;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Starts and stops this node's checkers, to match the ledger and the placement. */
public final class CheckerHost implements Agent, LedgerListener, AutoCloseable {
  private static final System.Logger LOG = System.getLogger(CheckerHost.class.getName());
  private static final long RECONCILE_NANOS = Duration.ofMillis(500).toNanos();

  /** One question mostly leads to another. */
  private static final long KEEP_OPEN_NANOS = Duration.ofMinutes(2).toNanos();

  private final Checkers checkers;
  private final NodeContext context;
  private final Function<Run, Set<Job>> placedHere;
  private final Function<Job, Lead> leads;
  private final Runnable wake;
  private final CompletableFuture<Void> closed = new CompletableFuture<>();

  /** Stopped, but perhaps still saving. A job's saved state has one user at a time. */
  private final Map<RunChecker, CompletableFuture<Void>> ending = new HashMap<>();

  private final Map<Job, Long> askedNanos = new HashMap<>();
  private final Set<String> erased = new HashSet<>();
  private final Set<String> mirrored = new HashSet<>();
  private Predicate<Run> alsoMirrored = run -> false;
  private long newestVersion;
  private volatile boolean closing;

  public CheckerHost(
      Checkers checkers,
      NodeContext context,
      Function<Run, Set<Job>> placedHere,
      Function<Job, Lead> leads) {
    this.checkers = checkers;
    this.context = context;
    this.placedHere = placedHere;
    this.leads = leads;
    wake = context.scheduler().wakerOf("checker-host", this);
  }

  /**
   * Before the start: has the store mirror these runs too, though they may have no checker here.
   */
  public void alsoMirror(Predicate<Run> wanted) {
    alsoMirrored = wanted;
  }

  /** Call it once the ledger has caught up: saved state may be newer than a ledger that has not. */
  public void start() {
    context.ledger().addListener(this);
    checkers.whenAsked(wake);
    wake.run();
  }

  @Override
  public void runChanged(String run) {
    wake.run();
  }

  @Override
  public void clusterChanged() {
    wake.run();
  }

  @Override
  public long step(long nowNanos) {
    if (closing) {
      checkers.jobs().forEach(this::stop);
      mirrorOnly(Set.of());
      if (ending.values().stream().allMatch(CompletableFuture::isDone)) {
        closed.complete(null);
      }
      return UNTIL_WOKEN;
    }
    try {
      reconcile(nowNanos);
    } catch (IOException | RuntimeException e) {
      failed(e, nowNanos);
    }
    return RECONCILE_NANOS;
  }

  @Override
  public void failed(Throwable cause, long nowNanos) {
    LOG.log(Level.ERROR, "Cannot start or stop a checker", cause);
  }

  private void reconcile(long nowNanos) throws IOException {
    LedgerView view = context.ledger().view();
    List<Run> runs = view.runs();
    long version = view.version();
    if (version < newestVersion) {
      // The ledger is refilling after a failure of its disk. Checkers must not go back with it.
      return;
    }
    newestVersion = version;
    Set<Job> wanted = wanted(runs, nowNanos);
    checkers.jobs().stream().filter(job -> !wanted.contains(job)).forEach(this::stop);
    releaseEnded();
    wanted.removeAll(checkers.jobs());
    ending.keySet().forEach(each -> wanted.remove(each.job));
    mirrorOnly(
        Stream.of(
                wanted.stream().map(Job::run),
                checkers.jobs().stream().map(Job::run),
                runs.stream().filter(alsoMirrored).map(Run::name))
            .flatMap(names -> names)
            .collect(Collectors.toSet()));
    for (Run run : runs) {
      wanted.stream().filter(job -> job.run().equals(run.name())).forEach(this::begin);
      checkers.of(run.name()).forEach(each -> each.runIsNow(run, leads.apply(each.job)));
    }
    Set<String> inUse =
        Stream.concat(ending.keySet().stream().map(each -> each.job), checkers.jobs().stream())
            .map(Job::run)
            .collect(Collectors.toSet());
    for (String run : view.deletedRuns()) {
      if (!inUse.contains(run) && erased.add(run)) {
        context.saved().erase(run);
      }
    }
  }

  private Set<Job> wanted(List<Run> runs, long nowNanos) {
    checkers.takeAsked().forEach(job -> askedNanos.put(job, nowNanos));
    askedNanos.values().removeIf(asked -> nowNanos - asked > KEEP_OPEN_NANOS);
    Set<Job> wanted = new HashSet<>(askedNanos.keySet());
    if (!context.saved().saves()) {
      // With nothing saved to open again, explaining the run later would mean reading all of it.
      wanted.addAll(checkers.jobs());
    }
    for (Run run : runs.stream().filter(JobPlacement::needsChecking).toList()) {
      wanted.addAll(placedHere.apply(run));
    }
    Set<String> names = runs.stream().map(Run::name).collect(Collectors.toSet());
    wanted.removeIf(job -> !names.contains(job.run()));
    return wanted;
  }

  private void mirrorOnly(Set<String> runs) {
    for (String run : List.copyOf(mirrored)) {
      if (!runs.contains(run) && mirrored.remove(run)) {
        context.histories().mirror(run, false);
      }
    }
    for (String run : runs) {
      if (mirrored.add(run)) {
        context.histories().mirror(run, true);
      }
    }
  }

  private void begin(Job job) {
    LOG.log(Level.DEBUG, "The work on {0} begins here", job.describe());
    checkers.add(new RunChecker(job, context));
  }

  private void stop(Job job) {
    LOG.log(Level.DEBUG, "The work on {0} ends here", job.describe());
    RunChecker stopped = checkers.remove(job);
    awaitEnd(stopped, stopped.stop());
  }

  @SuppressWarnings("FutureReturnValueIgnored") // Waking cannot fail.
  private void awaitEnd(RunChecker checker, CompletableFuture<Void> ended) {
    ending.put(checker, ended);
    ended.thenRun(wake);
  }

  private void releaseEnded() {
    for (var each : Map.copyOf(ending).entrySet()) {
      if (each.getValue().isDone()) {
        ending.remove(each.getKey());
        context.saved().release(each.getKey().job);
      }
    }
  }

  /** Returns once every checker has been saved. */
  @Override
  public void close() {
    context.ledger().removeListener(this);
    closing = true;
    wake.run();
    closed.join();
  }
}
