package io.cutwatch.node.checking;

import io.cutwatch.ledger.LedgerListener;
import io.cutwatch.ledger.LedgerView;
import io.cutwatch.ledger.Run;
import io.cutwatch.node.checkpoints.Workspace;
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
import java.util.function.Predicate;
import java.util.stream.Collectors;

/** Starts and stops this node's checkers, to match the ledger and the placement. */
public final class CheckerHost implements LedgerListener, AutoCloseable {
  private static final System.Logger LOG = System.getLogger(CheckerHost.class.getName());
  private static final long RECONCILE_MILLIS = 500;

  private final Checkers checkers;
  private final RunChecker.Setting setting;
  private final Predicate<Run> placedHere;
  private final ScheduledExecutorService thread =
      Executors.newSingleThreadScheduledExecutor(Daemons.named("checker-host"));
  private final AtomicBoolean reconcileQueued = new AtomicBoolean();

  /** Stopped, but perhaps still writing a checkpoint. A workspace has one user at a time. */
  private final Map<String, RunChecker> ending = new HashMap<>();

  private final Set<String> erased = new HashSet<>();
  private long newestVersion;

  public CheckerHost(Checkers checkers, RunChecker.Setting setting, Predicate<Run> placedHere) {
    this.checkers = checkers;
    this.setting = setting;
    this.placedHere = placedHere;
  }

  /**
   * Call it once the ledger has caught up: a checkpoint may be newer than a ledger that has not.
   */
  @SuppressWarnings("FutureReturnValueIgnored")
  public // reconcile() logs its own failures
  void start() {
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
      Set<String> wanted =
          runs.stream().filter(this::isWanted).map(Run::name).collect(Collectors.toSet());
      checkers.runs().stream().filter(run -> !wanted.contains(run)).forEach(this::stopChecking);
      ending.values().removeIf(RunChecker::hasEnded);
      wanted.removeAll(checkers.runs());
      wanted.removeAll(ending.keySet());
      wanted.forEach(this::startChecking);
      runs.forEach(checkers::runIsNow);
      for (String run : view.deletedRuns()) {
        if (!ending.containsKey(run) && !checkers.runs().contains(run) && erased.add(run)) {
          new Workspace(setting.directory(), run).erase();
        }
      }
    } catch (IOException | RuntimeException e) {
      LOG.log(Level.ERROR, "Cannot start or stop a checker", e);
    }
  }

  private boolean isWanted(Run run) {
    // With no checkpoint to open again, explaining the run later would mean reading all of it.
    boolean irreplaceable = !setting.checkpoints() && checkers.find(run.name()) != null;
    return (Placement.needsChecking(run) && placedHere.test(run))
        || checkers.isKeptOpen(run.name())
        || irreplaceable;
  }

  private void startChecking(String run) {
    setting.histories().mirror(run, true);
    checkers.add(run, new RunChecker(run, setting));
  }

  private void stopChecking(String run) {
    RunChecker checker = checkers.remove(run);
    checker.stop();
    ending.put(run, checker);
    setting.histories().mirror(run, false);
  }

  @Override
  public void close() {
    setting.ledger().removeListener(this);
    synchronized (this) {
      thread.shutdown();
    }
    try {
      if (thread.awaitTermination(1, TimeUnit.MINUTES)) {
        checkers.runs().forEach(this::stopChecking);
        for (RunChecker checker : ending.values()) {
          checker.awaitEnd();
        }
      }
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    }
  }
}
