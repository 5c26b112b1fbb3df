package io.cutwatch.checker.base;

import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * What one checker's watches still need. It holds only once all that the checker had found by then
 * is committed.
 *
 * @param spare by history, the time up to which they need no record; 0 for one that is not here
 * @param ended the histories whose process has ended, or of which no more will come
 * @param timeCut null if the run has lost records, which only a search can allow for
 * @param holds why the watches that need old history do so
 * @param forgettable the histories that the next base can do without, if those are many
 */
public record Needs(
    Map<Long, Long> spare,
    Set<Long> ended,
    @Nullable TimeCut timeCut,
    List<WatchCoverage> coverages,
    List<Hold> holds,
    Set<Long> forgettable) {
  /** Those that all of a run's checkers can do without. */
  public static Set<Long> forgettableByAll(List<Needs> all) {
    Set<Long> common = new HashSet<>(all.isEmpty() ? Set.of() : all.get(0).forgettable);
    all.forEach(each -> common.retainAll(each.forgettable));
    return common;
  }

  /** Whether the watches need nothing in this base's cut. */
  public boolean spares(Base base) {
    return base.cutoffs().stream().allMatch(this::spares);
  }

  public boolean spares(Cutoff at) {
    return spare.getOrDefault(at.history(), 0L) >= at.time();
  }

  /**
   * Whether all that they need in this base's cut is of processes that have ended. Nobody may ever
   * hear of that, so the next cut goes back for it. For anything else, waiting is cheaper.
   */
  public boolean sparesAllButEnded(Base base) {

    return base.cutoffs().stream().allMatch(at -> spares(at) || ended.contains(at.history()));
  }

  /**
   * A consistent cut that needs no search: all that can be spared, up to one Lamport time.
   *
   * @param readBytes by history, how many of the store's bytes the checker has read
   * @param nearlyLargest the largest consistent cut has little more
   */
  public record TimeCut(long time, Map<Long, Long> readBytes, boolean nearlyLargest) {}

  /**
   * Something that keeps history from being trimmed.
   *
   * @param sinceMicros the wall time of the oldest history that it keeps
   */
  public record Hold(String reason, long sinceMicros) {}
}
