package io.cutwatch.shipper;

import io.cutwatch.model.DelayBudget;
import io.cutwatch.model.Projects;
import io.cutwatch.shipper.Spools.Mark;
import io.cutwatch.shipper.Spools.Owner;
import io.cutwatch.wire.ClusterView;
import io.cutwatch.wire.ClusterView.RunState;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Matches a host's directories with the cluster's runs: which to ship, hold back or delete. */
final class RunIntake {
  /** How hard to look. Each includes those before it. */
  enum Depth {
    /** For directories that are new. */
    GLANCE,
    /** Also at those that were dealt with before. */
    REVIEW,
    /** With no cached listing. */
    FRESH,
    /** A majority has just confirmed the view, so what cannot be undone may be done. */
    CONFIRMED;

    boolean includes(Depth other) {
      return compareTo(other) >= 0;
    }
  }

  private static final Logger LOG = LoggerFactory.getLogger(RunIntake.class);

  private final Dispatcher dispatcher;
  private final Spools spools;
  private final @Nullable String onlyRun;
  private final int endedKept;
  private final Map<String, RunShipping> runs = new LinkedHashMap<>();

  /** Those that are not shipped, and have been looked at. */
  private final Set<String> passedOver = new HashSet<>();

  /** Those of them that may hold history which no cluster has, each with the reason. */
  private final Map<String, String> heldBack = new LinkedHashMap<>();

  private final StraySpools strays;
  private final Consumer<IOException> onFailure = this::failed;
  private boolean sawEverything;
  private List<String> directories = List.of();
  private boolean expectsDirectory;

  RunIntake(Dispatcher dispatcher, Spools spools, @Nullable String onlyRun, int endedKept) {
    this.dispatcher = dispatcher;
    this.spools = spools;
    this.onlyRun = onlyRun;
    this.endedKept = endedKept;
    strays = new StraySpools(dispatcher.clock);
  }

  Collection<RunShipping> runs() {
    return runs.values();
  }

  @Nullable RunShipping run(String name) {
    return runs.get(name);
  }

  /** The least of the runs that have processes here. */
  int delayBudgetMillis() {
    return runs.values().stream()
        .filter(run -> !run.isDone())
        .mapToInt(run -> run.directory.known().delayBudgetMillis())
        .min()
        .orElse(DelayBudget.DEFAULT_MILLIS);
  }

  boolean expectsSpools(long nowMillis) {
    for (RunShipping run : runs.values()) {
      if (run.expectsSpools(nowMillis)) {
        return true;
      }
    }
    return false;
  }

  /** Why some spools are not shipped, or nothing. */
  String problem() {
    return heldBack.values().stream().findFirst().orElse("");
  }

  /** Like {@link #problem}, for spools that no run waits for. */
  String strayProblem() {
    return strays.problem();
  }

  /** Whether, at the last look, every spool could be read and belonged to one of {@link #runs}. */
  boolean coversEverything() {
    return sawEverything && heldBack.isEmpty();
  }

  /** The runs of the view that, at the last look, had nothing here. */
  List<String> absentRuns(ClusterView view) {
    return view.runs().stream()
        .filter(run -> sawEverything && run.state() != RunState.DELETED)
        .map(ClusterView.Run::name)
        .filter(name -> !runs.containsKey(name) && !passedOver.contains(name))
        .toList();
  }

  boolean mayShip(String run) {
    return onlyRun == null || onlyRun.equals(run);
  }

  /** Whether a run may have got its directory since the last look. It is cheap to ask. */
  boolean hasNewDirectory() {
    try {
      if (!expectsDirectory || directories.equals(spools.runNames(false, onFailure))) {
        return false;
      }
      dispatcher.stir();
      return true;
    } catch (IOException e) {
      failed(e);
      return false;
    }
  }

  void look(ClusterView view, Depth depth) {
    sawEverything = true;
    Set<String> names = new LinkedHashSet<>();
    try {
      directories = spools.runNames(depth.includes(Depth.FRESH), onFailure);
      names.addAll(directories);
    } catch (IOException e) {
      failed(e);
    }
    names.addAll(runs.keySet());
    for (ClusterView.Run run : view.runs()) {
      if (dispatcher.registration.mayListFor(run)
          || dispatcher.registration.deliversTo(run)
          || (depth.includes(Depth.FRESH) && hasBeenHere(run, view))) {
        names.add(run.name());
      }
    }
    names.removeIf(name -> !mayShip(name));
    passedOver.removeIf(name -> depth.includes(Depth.REVIEW) && !names.contains(name));
    heldBack.keySet().retainAll(names);
    for (String name : names) {
      try {
        if (depth.includes(Depth.REVIEW)
            || !(runs.containsKey(name) || passedOver.contains(name))) {
          lookAt(name, view, depth == Depth.CONFIRMED);
        }
      } catch (IOException e) {
        failed(e);
      }
    }
    strays.keepOnly(passedOver);
    expectsDirectory = runs.isEmpty() || view.runs().stream().anyMatch(this::lacksDirectory);
    if (onlyRun == null && depth.includes(Depth.REVIEW)) {
      dropStrayMarks(view, depth == Depth.CONFIRMED);
    }
  }

  private boolean lacksDirectory(ClusterView.Run run) {
    return run.state() == RunState.RUNNING && mayShip(run.name()) && !runs.containsKey(run.name());
  }

  /** Whether a running run has had spools here, though their directory may be gone. */
  private boolean hasBeenHere(ClusterView.Run run, ClusterView view) {
    try {
      if (run.state() != RunState.RUNNING) {
        return false;
      }
      spools.reclaimMarks(idOf(run, view), dispatcher.project);
      return spools.remembers(idOf(run, view)) || spools.hasUnshipped(run.name());
    } catch (IOException e) {
      failed(e);
      return false;
    }
  }

  /** What was deleted before a run of its name had started is no loss of that run. */
  private void dropStrayMarks(ClusterView view, boolean confirmed) {
    List<String> present =
        view.runs().stream()
            .filter(run -> run.state() != RunState.DELETED)
            .map(ClusterView.Run::name)
            .toList();
    try {
      if (!spools.hasStrayMarks(present)) {
        return;
      }
      if (!confirmed) {
        dispatcher.views.confirm();
        return;
      }
      for (ClusterView.Run run : view.runs()) {
        if (run.state() == RunState.DELETED && spools.hasUnshipped(run.name())) {
          rememberDeleted(idOf(run, view));
        }
      }
      List<String> known = view.runs().stream().map(ClusterView.Run::name).toList();
      spools.excuseStrayMarks(known, view.cluster(), dispatcher.project);
      spools.dropStrayMarks(present);
    } catch (IOException e) {
      dispatcher.noteTrouble(e);
    }
  }

  private void failed(IOException e) {
    sawEverything = false;
    dispatcher.noteTrouble(e);
  }

  private void lookAt(String name, ClusterView view, boolean confirmed) throws IOException {
    ClusterView.Run known = dispatcher.views.run(name);
    RunShipping shipping = runs.get(name);
    if (known == null) {
      leaveWaiting(name, confirmed);
    } else if (known.state() == RunState.DELETED) {
      drop(name);
      delete(idOf(known, view), confirmed);
    } else if (shipping == null) {
      takeUp(idOf(known, view));
    } else if (!shipping.hasListed()) {
      shipping.directory.isSound(confirmed);
    } else if (shipping.directory.isAwaited() && dispatcher.requests.isEmpty()) {
      // The view is behind, or else the ledger has lost the list.
      if (confirmed) {
        drop(name);
        takeUp(idOf(known, view));
      } else {
        dispatcher.views.confirm();
      }
    }
  }

  private void takeUp(Spools.RunId id) throws IOException {
    spools.reclaimMarks(id, dispatcher.project);
    Spools.Run run = spools.run(id.name());
    if (run.owner(id) == Owner.A_NAMESAKE) {
      if (!run.histories(true).isEmpty()) {
        refuse(id, run);
        return;
      }
      run.disown();
    }
    var directory = new RunDirectory(id, run, spools, dispatcher);
    passedOver.remove(id.name());
    heldBack.remove(id.name());
    runs.put(id.name(), new RunShipping(directory, dispatcher, endedKept));
    directory.isSound(false);
  }

  private void refuse(Spools.RunId id, Spools.Run run) throws IOException {
    holdBack(
        id.name(),
        run
            + " has spools of an earlier run of that name, on another cluster or before a"
            + " restore. Use a new name for the run");
    // This run's processes write there too, so deleting the directory must leave a gap.
    if (!spools.remembers(id) && (run.has(Mark.TURNED_AWAY) || StraySpools.holdsUnshipped(run))) {
      spools.remember(id);
    }
  }

  /** The run may yet start. Its probes must not obey the finish of an earlier namesake. */
  private void leaveWaiting(String name, boolean confirmed) throws IOException {
    Spools.Run run = spools.run(name);
    if (run.has(Mark.FINISHED) && run.histories(true).isEmpty()) {
      if (confirmed) {
        run.disown();
      } else {
        dispatcher.views.confirm();
      }
    }
    passOver(
        name,
        run,
        (dispatcher.project.isEmpty() ? "the cluster" : Projects.describe(dispatcher.project))
            + " has no such run. Start it, or give this shipper the run's --project and --cluster. Its spools wait in "
            + run);
  }

  private void delete(Spools.RunId id, boolean confirmed) throws IOException {
    Spools.Run run = spools.run(id.name());
    if (run.owner(id) == Owner.A_NAMESAKE && !run.histories(true).isEmpty()) {
      passOver(id.name(), run, run + " has spools of a run of that name on another cluster");
      return;
    }
    // Processes may go on opening probes here, and must get a moment in which to do so.
    passedOver.add(id.name());
    heldBack.remove(id.name());
    strays.remove(id.name());
    if (confirmed) {
      boolean hadHistories = !run.histories(true).isEmpty();
      run.delete();
      spools.runNames(true, onFailure);
      if (hadHistories) {
        rememberDeleted(id); // Last, as the disk may be full.
      }
    } else {
      dispatcher.views.confirm(); // A restore may have freed the name for a new run.
    }
  }

  /** A restore may bring the run back. If it was taken up, its own memento is more exact. */
  private void rememberDeleted(Spools.RunId id) throws IOException {
    if (!spools.remembers(id)) {
      spools.remember(id);
    }
  }

  /** Such spools trouble no run, so they are held back only when the host is about to leave. */
  private void passOver(String name, Spools.Run run, String reason) throws IOException {
    if (dispatcher.isStopping() && StraySpools.holdsUnshipped(run)) {
      holdBack(name, reason);
    } else {
      passedOver.add(name);
      heldBack.remove(name);
      strays.note(name, run, notShipping(name, reason));
    }
  }

  private void holdBack(String name, String reason) {
    passedOver.add(name);
    String problem = notShipping(name, reason);
    if (!problem.equals(heldBack.put(name, problem))) {
      LOG.warn("{}", problem);
    }
  }

  private static String notShipping(String name, String reason) {
    return "Not shipping run " + name + ": " + reason;
  }

  private static Spools.RunId idOf(ClusterView.Run run, ClusterView view) {
    return new Spools.RunId(run.name(), view.cluster(), run.startedMicros());
  }

  private void drop(String name) {
    RunShipping shipping = runs.remove(name);
    if (shipping != null) {
      shipping.close();
    }
  }

  /** Lets go of the spools. */
  void close() {
    new ArrayList<>(runs.keySet()).forEach(this::drop);
    passedOver.clear();
    heldBack.clear();
  }
}
