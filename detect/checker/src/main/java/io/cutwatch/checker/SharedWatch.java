package io.cutwatch.checker;

import io.cutwatch.checker.base.Base;
import io.cutwatch.checker.match.WatchChecker;
import io.cutwatch.checker.match.pattern.Assignment;
import io.cutwatch.checker.match.pattern.Range;
import io.cutwatch.checker.match.results.RunGaps;
import io.cutwatch.checker.match.results.Suggestions;
import io.cutwatch.checker.scratch.Pager;
import io.cutwatch.checker.scratch.Scratch;
import io.cutwatch.model.Conclusion;
import io.cutwatch.model.WatchProgress;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** What a checker has of one watch, divided further into one share for each of some shards. */
final class SharedWatch {
  final long id;
  Assignment assignment;

  /** Null if it has no kin. */
  final @Nullable Range range;

  /** Null if it has matchers of its own. */
  @Nullable Pool pool;

  final List<ShardTask> tasks;
  final List<WatchChecker> shares = new ArrayList<>();
  private long concludedVersion = -1;
  private boolean concluding;
  private @Nullable Conclusion conclusion;

  SharedWatch(
      long id,
      Assignment assignment,
      List<ShardTask> tasks,
      Function<Pager, Scratch> scratches,
      Base base,
      Findings findings) {
    this.assignment = assignment;
    this.tasks = tasks;
    this.id = id;
    range = Range.of(assignment.arming());
    for (ShardTask task : tasks) {
      Assignment part = assignment.part(shares.size(), tasks.size());
      shares.add(
          task.add(
              scratches.apply(task.pager), shard -> new WatchChecker(shard, part, base, findings)));
    }
  }

  void narrow(Assignment narrower) {
    if (!narrower.equals(assignment)) {
      assignment = narrower;
      concludedVersion = -1;
      for (int i = 0; i < shares.size(); i++) {
        shares.get(i).narrow(narrower.part(i, shares.size()));
      }
    }
  }

  Base base() {
    return shares.get(0).base();
  }

  boolean needsOwnMatchers() {
    for (WatchChecker share : shares) {
      if (share.needsOwnMatcher()) {
        return true;
      }
    }
    return false;
  }

  /** False if its pool's last near miss may be between processes that this is not about. */
  boolean knowsItsNearMiss() {
    return pool == null || pool.range.globs().equals(Objects.requireNonNull(range).globs());
  }

  /** Whether its last turn left it nothing to do at once. */
  boolean isLevel() {
    return shares.stream().allMatch(WatchChecker::isLevel);
  }

  /** Whether its own work, or its pool's, ended by throwing. */
  boolean hasFailed() {
    return concluding
        || tasks.stream()
            .anyMatch(task -> task.failedIn(shares) || (pool != null && task.failedIn(pool.parts)));
  }

  String name() {
    return assignment.spec().name();
  }

  boolean hasEnded() {
    return assignment.arming().untilMicros() != null;
  }

  void close() {
    for (int i = 0; i < shares.size(); i++) {
      tasks.get(i).remove(shares.get(i));
    }
  }

  /** Whether the watch is settled, and has yet to conclude on this version of the index. */
  boolean isDue(long version) {
    return !hasConcludedOn(version) && isSettled();
  }

  boolean isSettled() {
    return shares.stream().allMatch(WatchChecker::isSettled);
  }

  boolean hasConcludedOn(long version) {
    return concludedVersion == version;
  }

  boolean hasConcluded() {
    return conclusion != null;
  }

  /** Call when the watch is due, and all that a finished run has was read. */
  void conclude(long version, RunGaps runGaps, Findings findings) {
    concludedVersion = version;
    concluding = true;
    WatchChecker.checkBalance(shares);
    Conclusion all = Conclusion.merge(shares.stream().map(s -> s.conclusion(runGaps)).toList());
    var latest =
        new Conclusion(
            all.watch(),
            all.factsVersion(),
            all.gaps(),
            all.terms(),
            assignment.share(),
            assignment.shares(),
            shares.stream().flatMap(share -> share.takeovers().stream()).distinct().count());
    concluding = false;
    if (!latest.equals(conclusion)) {
      conclusion = latest;
      findings.concluded(latest);
    }
  }

  WatchProgress progress(long unreadBytes, RunGaps runGaps, Suggestions suggestions) {
    List<WatchProgress> each =
        shares.stream().map(s -> s.progress(unreadBytes, runGaps, suggestions)).toList();
    return WatchProgress.ofParts(each, assignment.share(), assignment.shares());
  }

  /** The share whose near miss has the most to show. */
  WatchChecker nearestMiss() {
    return shares.stream()
        .max(
            Comparator.comparingInt(
                share -> share.recentIntervals().stream().mapToInt(List::size).sum()))
        .orElseThrow();
  }
}
