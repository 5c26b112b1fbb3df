package io.cutwatch.shipper;

import io.cutwatch.wire.ClusterView;
import io.cutwatch.wire.ClusterView.RunState;
import java.io.IOException;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/**
 * Brings a shipper to an orderly end. A drain hands over what there is, and leaves the host in its
 * runs. A retirement also takes it out of them, which vouches for its spools as a list does. Both
 * go only by a fresh look at the spools, under a view that a majority has just confirmed.
 */
final class Departure {
  /** Each includes those before it. */
  enum Goal {
    STAY,
    DRAIN,
    RETIRE
  }

  private final Dispatcher dispatcher;
  private final RunIntake intake;
  private Goal goal = Goal.STAY;
  private Goal reached = Goal.STAY;
  private final Set<String> runsLeft = new HashSet<>();
  private boolean offTheList;

  Departure(Dispatcher dispatcher, RunIntake intake) {
    this.dispatcher = dispatcher;
    this.intake = intake;
  }

  void aimAt(Goal wanted) {
    goal = wanted.compareTo(goal) > 0 ? wanted : goal;
  }

  boolean hasReached(Goal wanted) {
    return reached.compareTo(wanted) >= 0;
  }

  /** Forgets what the cluster has agreed to. */
  void startOver() {
    runsLeft.clear();
    offTheList = false;
    dispatcher.registration.startOver();
  }

  void advance(boolean confirmed) {
    ClusterView view = dispatcher.views.current();
    if (hasReached(goal) || view == null || !isQuiet()) {
      return;
    }
    intake.look(view, confirmed ? RunIntake.Depth.CONFIRMED : RunIntake.Depth.FRESH);
    Set<String> shipped = new HashSet<>(intake.absentRuns(view));
    boolean all = intake.coversEverything();
    for (RunShipping run : intake.runs()) {
      all &= isShipped(run);
      shipped.add(run.name);
    }
    if (!all && offTheList) {
      startOver(); // A process started while the request was on its way.
    } else if (all && dispatcher.registration.isRootIntact() && isQuiet()) {
      if (!confirmed) {
        dispatcher.views.confirm();
      } else if (goal == Goal.DRAIN) {
        reached = Goal.DRAIN;
      } else {
        retire(
            view.runs().stream()
                .filter(this::mayWait)
                .map(ClusterView.Run::name)
                .filter(shipped::contains)
                .toList());
      }
    }
  }

  /** Runs may start until the host is off the list, so it then looks once more. */
  private void retire(List<String> runs) {
    if (offTheList && runsLeft.containsAll(runs)) {
      reached = Goal.RETIRE;
    } else {
      dispatcher.registration.retire(
          runs,
          () -> {
            reached = offTheList ? Goal.RETIRE : reached;
            offTheList = true;
            runsLeft.addAll(runs);
            advance(false);
          });
    }
  }

  private boolean mayWait(ClusterView.Run run) {
    return run.state() == RunState.RUNNING || dispatcher.registration.mayListFor(run);
  }

  private boolean isQuiet() {
    return dispatcher.requests.isEmpty() && !dispatcher.views.isConfirming();
  }

  private boolean isShipped(RunShipping run) {
    try {
      return run.handOver(goal == Goal.RETIRE);
    } catch (IOException e) {
      dispatcher.noteTrouble(e);
      return false;
    }
  }
}
