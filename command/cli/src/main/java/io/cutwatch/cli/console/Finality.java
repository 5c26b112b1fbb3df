package io.cutwatch.cli.console;

import io.cutwatch.api.Debugger;
import io.cutwatch.api.DebuggerException;
import io.cutwatch.api.Report;
import io.cutwatch.api.Status;
import io.cutwatch.api.WatchReport;
import io.cutwatch.model.Gap;
import io.cutwatch.watch.ConditionParser;
import io.cutwatch.watch.Glob;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.locks.LockSupport;
import org.jspecify.annotations.Nullable;

/**
 * Tells when a run's verdicts are final: it is settled, and no late gap can still bring a
 * detection. A process or a flag that every host's list lacks is not waited for.
 */
public final class Finality {
  /**
   * {@code finish --roster-seen} sends the roster only once every host has listed its processes.
   */
  private static final Duration ROSTER_GRACE = Duration.ofSeconds(5);

  private final SignsOfLife signsOfLife = new SignsOfLife();
  private final Debugger debugger;
  private final String run;
  private @Nullable Long settledNanos;
  private @Nullable Gap told;
  private List<WatchReport> finalWatches = List.of();

  public Finality(Debugger debugger, String run) {
    this.debugger = debugger;
    this.run = run;
  }

  /** Waits no longer than this. It says once which gap it waits for. */
  public boolean await(Duration slice) {
    if (!debugger.awaitVerdicts(run, slice)) {
      settledNanos = null;
      return false;
    }
    long nowNanos = System.nanoTime();
    settledNanos = Objects.requireNonNullElse(settledNanos, nowNanos);
    boolean inGrace = nowNanos - settledNanos < ROSTER_GRACE.toNanos();
    Report report = debugger.report(run, 0);
    Optional<Gap> awaited = awaited(report, inGrace);
    if (report.settled() && awaited.isEmpty()) {
      finalWatches = report.watches();
      return true;
    }
    if (!inGrace && awaited.isPresent() && !awaited.get().equals(told)) {
      told = awaited.get();
      Terminal.tell(
          "waiting, since a detection may still come: " + told.reason() + ". " + told.advice());
    }
    LockSupport.parkNanos(slice.toNanos());
    return false;
  }

  /**
   * Throws if a watch had been given up when the wait last ended. A fresh report would not do: it
   * may have lost that gap, and gained detections that the caller has not seen.
   */
  public void requireAllChecked() {
    for (WatchReport watch : finalWatches) {
      for (Gap gap : watch.gaps()) {
        if (gap.leavesWatchUnchecked()) {
          throw new DebuggerException(
              "watch " + watch.name() + " " + gap.reason() + ". " + gap.advice());
        }
      }
    }
  }

  private Optional<Gap> awaited(Report report, boolean inGrace) {
    for (WatchReport watch : report.watches()) {
      if (watch.gaps().contains(Gap.NO_ROSTER) && (inGrace || hasAll(watch))) {
        return Optional.of(Gap.NO_ROSTER);
      }
    }
    List<Gap> gaps = report.watches().stream().flatMap(w -> w.gaps().stream()).distinct().toList();
    List<Gap> late = gaps.stream().filter(gap -> !gap.lost() && gap.history() != null).toList();
    if (late.isEmpty() || gaps.stream().noneMatch(Finality::isOfAbandonedHost)) {
      return late.stream().findFirst();
    }
    // Nobody knows which histories were that host's, and abandoning it was to end the wait.
    try {
      return signsOfLife.firstLiving(late, storedProcesses(), System.nanoTime());
    } catch (DebuggerException e) {
      return late.stream().findFirst(); // A status is tried only once; the next slice has patience.
    }
  }

  private static boolean hasAll(WatchReport watch) {
    return ConditionParser.parse(watch.condition()).terms().stream()
        .anyMatch(term -> term.process() instanceof Glob);
  }

  private static boolean isOfAbandonedHost(Gap gap) {
    return gap.lost() && gap.reason().startsWith("host ") && gap.reason().endsWith("abandoned");
  }

  private List<Status.Process> storedProcesses() {
    return debugger.status().runs().stream()
        .filter(status -> status.name().equals(run))
        .flatMap(status -> status.processes().stream())
        .toList();
  }
}
