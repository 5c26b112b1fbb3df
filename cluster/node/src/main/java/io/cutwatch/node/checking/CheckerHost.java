package io.cutwatch.node.checking;

import io.cutwatch.ledger.LedgerListener;
import io.cutwatch.ledger.LedgerView;
import io.cutwatch.ledger.Run;
import io.cutwatch.node.peers.Job;
import io.cutwatch.os.Daemons;
import java.io.IOException;
import java.lang.System.Logger.Level;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Starts and stops this node's workers, to match the ledger and the placement. */
public final class CheckerHost implements LedgerListener, AutoCloseable {
  private static final System.Logger LOG = System.getLogger(CheckerHost.class.getName());
  private static final long RECONCILE_MILLIS = 500;

  private final Checkers checkers;
  private final Worker.Setting setting;
  private final Function<Run, Set<Job>> placedHere;
  private final ScheduledExecutorService thread =
      Executors.newSingleThreadScheduledExecutor(Daemons.named("checker-host"));
  private final AtomicBoolean reconcileQueued = new AtomicBoolean();

  /** Stopped, but perhaps still writing a checkpoint. A workspace has one user at a time. */
  private final Map<Job, Worker> ending = new HashMap<>();

  private final Set<String> erased = new HashSet<>();
  private long newestVersion;

  public CheckerHost(
      Checkers checkers, Worker.Setting setting, Function<Run, Set<Job>> placedHere) {
    this.checkers = checkers;
    this.setting = setting;
    this.placedHere = placedHere;
  }

  /**
   * Call it once the ledger has caught up: a checkpoint may be newer than a ledger that has not.
   */
  @SuppressWarnings("FutureReturnValueIgnored") // reconcile() logs its own failures.
  public void start() {
    setting.ledger().addListener(this);
    checkers.whenAsked(this::clusterChanged);

    thread.scheduleWithFixedDelay(this::reconcile, 0, RECONCILE_MILLIS, TimeUnit.MILLISECONDS);
  }

  @Override
  public void runChanged(String run) {
    clusterChanged();
  }

  @Override
  public synchronized void clusterChanged() {
    if (!thread.isShutdown() && !reconcileQueued.getAndSet(true)) {
      thread.execute(this::reconcile);
    }
  }

  private void reconcile() {
    reconcileQueued.set(false);
    try {
      LedgerView view = setting.ledger().view();
      List<Run> runs = view.runs();
      long version = view.version();
      if (version < newestVersion) {
        // The ledger is refilling after a failure of its disk. Checkers must not go back with it.
        return;
      }
      newestVersion = version;
      Set<Job> wanted = wanted(runs);
      setting.memory().expectLanes((int) wanted.stream().filter(Job::isLane).count());
      checkers.jobs().stream().filter(job -> !wanted.contains(job)).forEach(this::stop);
      forgetEnded(view);
      wanted.removeAll(checkers.jobs());
      wanted.removeAll(ending.keySet());
      wanted.forEach(this::begin);
      runs.forEach(checkers::runIsNow);
      Set<String> inUse =
          Stream.concat(ending.keySet().stream(), checkers.jobs().stream())
              .map(Job::run)
              .collect(Collectors.toSet());
      for (String run : view.deletedRuns()) {
        if (!inUse.contains(run) && erased.add(run)) {
          Job.eraseWorkspaces(setting.directory(), run);
        }
      }
    } catch (IOException | RuntimeException e) {
      LOG.log(Level.ERROR, "Cannot start or stop a checker", e);
    }
  }

  private Set<Job> wanted(List<Run> runs) {
    Set<Job> wanted = new HashSet<>(checkers.keptOpen());
    if (!setting.checkpoints()) {
      // With no checkpoint to open again, explaining the run later would mean reading all of it.
      wanted.addAll(checkers.jobs());
    }

    for (Run run : runs.stream().filter(Placement::needsChecking).toList()) {
      wanted.addAll(placedHere.apply(run));
    }
    Set<String> names = runs.stream().map(Run::name).collect(Collectors.toSet());
    wanted.removeIf(job -> !names.contains(job.run()));
    return wanted;
  }

  private void begin(Job job) {
    setting.histories().mirror(job.run(), true);
    checkers.add(new RunChecker(job, setting));
  }

  private void stop(Job job) {
    Worker worker = checkers.remove(job);
    worker.stop();
    ending.put(job, worker);
    if (checkers.jobs().stream().map(Job::run).noneMatch(job.run()::equals)) {
      setting.histories().mirror(job.run(), false);
    }
  }

  private void forgetEnded(LedgerView view) {
    for (Worker worker : ending.values().stream().filter(Worker::hasEnded).toList()) {
      ending.remove(worker.job);
      if (view.findRun(worker.job.run()).filter(worker::isOutdated).isPresent()) {
        worker.eraseWorkspace();
      }
    }
  }

  @Override
  public void close() {
    setting.ledger().removeListener(this);
    synchronized (this) {
      thread.shutdown();
    }
    try {
      if (thread.awaitTermination(1, TimeUnit.MINUTES)) {
        checkers.jobs().forEach(this::stop);
        for (Worker worker : ending.values()) {
          worker.awaitEnd();
        }
      }
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    }
  }
}
