package io.cutwatch.checker.match.cycles;

import io.cutwatch.checker.index.RunIndex;
import io.cutwatch.checker.index.Timeline;
import io.cutwatch.checker.match.elimination.WatchContext;
import io.cutwatch.history.HistoryFormat;
import io.cutwatch.model.Clocks;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** How far on the wall clock the index has the changes of every process that a watch is about. */
final class Horizon {
  /** Shippers see their processes several times within this. */
  private static final long OVERDUE_MICROS = 1_000_000;

  private final WatchContext watch;
  private final RunIndex run;
  private long surveyedVersion = -1;
  private long seenMicros;
  private long expectedMicros;
  private @Nullable Timeline laggard;

  /** A process of the roster that has neither a history nor a loss. */
  private @Nullable String absent;

  private long absentVersion = -1;

  Horizon(WatchContext watch) {
    this.watch = watch;
    run = watch.run();
  }

  List<Timeline> processes() {
    return watch.origin().participants().admitted();
  }

  /** Whether nothing more is expected of the time up to this one. */
  boolean isPast(long wall) {
    if (laggard != null && !run.hasEveryList() && seenUntil(laggard) <= wall) {
      return false;
    }
    survey();
    return wall < expectedMicros && (absent == null || watch.outages().knowsEveryLifeBy(wall));
  }

  /** It is before what {@link #isPast} if a process was not seen until the run's finish. */
  long seenMicros() {
    survey();
    return seenMicros;
  }

  private void survey() {
    if (surveyedVersion == run.version()) {
      return;
    }
    surveyedVersion = run.version();
    watch.shard().effort().spend(processes().size());
    seenMicros = Long.MAX_VALUE;
    laggard = null;
    processes().forEach(this::lookAt);
    if (run.opened().size() < run.all().size()) {
      run.all().stream().filter(each -> !each.isOpened() && isComing(each)).forEach(this::lookAt);
    }
    expectedMicros = run.hasReadEveryList() ? Math.max(seenMicros, listedMicros()) : seenMicros;
    if (absentVersion != run.outlineVersion()) {
      absentVersion = run.outlineVersion();
      absent = watch.origin().participants().absent().findFirst().orElse(null);
    }
  }

  private void lookAt(Timeline process) {
    long seen = seenUntil(process);
    if (seen < seenMicros) {
      seenMicros = seen;
      laggard = process;
    }
  }

  private long listedMicros() {
    return run.listsCover(Clocks.FOREVER)
        ? Long.MAX_VALUE
        : Objects.requireNonNull(run.facts().finishedMicros());
  }

  private long seenUntil(Timeline process) {
    if (process.isSpent() || (process.isWholeTrace() && run.hasEveryList())) {
      return Long.MAX_VALUE;
    }
    // A trace's processes appear in no order, and a prelude says what holds only at its end.
    if (!process.isOpened()
        || process.isScripted()
        || process.known() < watch.origin().floor(process)) {
      return process.isOpened() || isComing(process) ? HistoryFormat.NO_WALL : Long.MAX_VALUE;
    }
    return isUnread(process) ? process.latestWall() : process.lastLookWall();
  }

  /** A live host may never send what it has listed, but the rest of a trace is sure to come. */
  private boolean isComing(Timeline process) {
    return isUnread(process)
        || (process.isAwaited() && !processes().isEmpty() && processes().get(0).isScripted());
  }

  private static boolean isUnread(Timeline process) {
    return process.readProgress().unreadBytes() > 0;
  }

  /** What keeps it from this time although another process is well past that, or nothing. */
  String waitingFor(long wall) {
    boolean isOverdue =
        processes().stream()
            .anyMatch(each -> !each.isScripted() && each.lastAliveWall() - OVERDUE_MICROS > wall);
    String awaited = seenMicros() <= wall && laggard != null ? laggard.describe() : absent;
    return !isOverdue || awaited == null || (wall < expectedMicros && absent == null)
        ? ""
        : "process "
            + awaited
            + " to be seen, or given up by `abandon --process`, in case it has an arc";
  }
}
