package io.cutwatch.ledger;

import io.cutwatch.model.Pause;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * How much history a run keeps, and where checking can start.
 *
 * @param bases oldest first, and never empty. History before the first has been trimmed
 * @param evidenceBytes of all the run's {@link Evidence}
 */
public record Retention(
    long retainMillis, List<StoredBase> bases, long evidenceBytes, @Nullable Pause pause) {
  /** A shorter retention would leave no time to make a base. */
  public static final long MIN_MILLIS = 1_000;

  /** A hundred years, so that it fits a wall time in microseconds. */
  public static final long MAX_MILLIS = 36_500L * 86_400_000;

  /** As a last id of watches. */
  public static final long EVERY_WATCH = Long.MAX_VALUE;

  /**
   * A cut of the run with all that a checker needs of what came before it.
   *
   * @param number rises with each base. 0 is the start of the run, which has no bytes
   * @param madeMicros all history in the cut is older than this
   * @param lastWatchId no watch with an id up to this still needs the history in the cut
   * @param detections how many the run had by then, which includes those that lie in the cut
   */
  public record StoredBase(
      long number, long bytes, long madeMicros, long lastWatchId, long detections) {
    public boolean covers(RunWatch watch) {
      return watch.id() <= lastWatchId;
    }
  }

  public StoredBase oldest() {
    return bases.get(0);
  }

  public StoredBase newest() {
    return bases.get(bases.size() - 1);
  }

  /** Whether an arming up to this id came since the newest base, and so needs all kept history. */
  public boolean hasLatecomer(List<RunWatch> watches, long lastWatchId) {
    return watches.stream()
        .filter(watch -> !newest().covers(watch))
        .flatMap(watch -> watch.armings().stream())
        .anyMatch(arming -> arming.id() > newest().lastWatchId() && arming.id() <= lastWatchId);
  }

  /** What the next base is made from: for a late watch, it must count all history that is kept. */
  public StoredBase startFor(List<RunWatch> watches, long lastWatchId) {
    return hasLatecomer(watches, lastWatchId) ? oldest() : newest();
  }

  /**
   * Whether the newest base was made for a late watch, in place of others. No base should follow
   * until it is trimmed to: the next late watch would drop this one too, and none would ever grow
   * old.
   */
  public boolean awaitsTrim() {
    return bases.size() == 2 && newest().number() > oldest().number() + 1;
  }

  /** The newest base whose history is all older than the retention, or else the oldest. */
  public StoredBase expiredBy(long nowMicros) {
    return bases.stream()
        .filter(base -> base.madeMicros() <= nowMicros - 1_000 * retainMillis)
        .reduce(oldest(), (older, newer) -> newer);
  }
}
