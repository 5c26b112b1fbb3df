package io.cutwatch.shipper;

import io.cutwatch.wire.ClusterView;
import io.cutwatch.wire.ClusterView.RunState;
import java.io.IOException;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;

/**
 * Takes a host out of runs. That vouches for its spools as a list does, so it goes only by a fresh
 * look at them, under a view that a majority has just confirmed.
 */
final class Retirement {
  private enum Goal {
    STAY,
    RETIRE,
    LEAVE_SHIPPED_RUNS
  }

  private final Dispatcher dispatcher;
  private final RunIntake intake;
  private Goal goal = Goal.STAY;
  private final Set<String> runsLeft = new HashSet<>();
  private boolean offTheList;
  private boolean retired;
  private boolean left;

  Retirement(Dispatcher dispatcher, RunIntake intake) {
    this.dispatcher = dispatcher;
    this.intake = intake;
  }

  void retire() {
    goal = Goal.RETIRE;
  }

  void leaveShippedRuns() {
    goal = Goal.LEAVE_SHIPPED_RUNS;
  }

  boolean isRetired() {
    return retired;
  }

  boolean hasLeft() {
    return left || retired;
  }

  /** Forgets what the cluster has agreed to. */
  void startOver() {
    runsLeft.clear();
    offTheList = false;
    dispatcher.registration.startOver();
  }

  void advance(boolean confirmed) {
    ClusterView view = dispatcher.views.current();
    if (goal == Goal.STAY || hasLeft() || view == null || !isQuiet()) {
      return;
    }
    intake.look(view, confirmed ? RunIntake.Depth.CONFIRMED : RunIntake.Depth.FRESH);
    Set<String> shipped = new HashSet<>(intake.absentRuns(view));
    boolean all = intake.coversEverything();
    for (RunShipping run : intake.runs()) {
      if (isShipped(run)) {
        shipped.add(run.name);
      } else {
        all = false;
      }
    }
    if (!all && offTheList) {
      startOver(); // A process started while the request was on its way.
    } else if ((all || goal == Goal.LEAVE_SHIPPED_RUNS)
        && dispatcher.registration.isRootIntact()
        && isQuiet()) {
      if (confirmed) {
        leave(mayWait(view).filter(shipped::contains).toList(), all);
      } else {
        dispatcher.views.confirm();
      }
    }
  }

  /** Runs may start until the host is off the list, so it then looks once more. */
  private void leave(List<String> runs, boolean all) {
    if (!all) {
      dispatcher.registration.retire(runs, true, () -> left = true);
    } else if (offTheList && runsLeft.containsAll(runs)) {
      retired = true;
    } else {
      dispatcher.registration.retire(
          runs,
          false,
          () -> {
            retired = offTheList;
            offTheList = true;
            runsLeft.addAll(runs);
            advance(false);
          });
    }
  }

  private Stream<String> mayWait(ClusterView view) {
    return view.runs().stream()
        .filter(run -> run.state() == RunState.RUNNING || dispatcher.registration.mayListFor(run))
        .map(ClusterView.Run::name);
  }

  private boolean isQuiet() {
    return dispatcher.requests.isEmpty() && !dispatcher.views.isConfirming();
  }

  private boolean isShipped(RunShipping run) {
    try {
      return run.prepareToRetire();
    } catch (IOException e) {
      dispatcher.noteTrouble(e);
      return false;
    }
  }
}
