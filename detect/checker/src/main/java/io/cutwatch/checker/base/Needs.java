package io.cutwatch.checker.base;

import java.util.List;
import java.util.Map;

/**
 * What one checker's watches still need. It holds only once all that the checker had found by then
 * is committed.
 *
 * @param spare by history, the time up to which they need no record; 0 for one that is not here
 * @param consistentThrough a hint: no receive up to this time seems to name what cannot be spared
 * @param holds why the watches that need old history do so
 */
public record Needs(
    Map<Long, Long> spare, long consistentThrough, List<Standing> standings, List<Hold> holds) {
  /** Whether the watches need nothing in this base's cut. */
  public boolean spares(Base base) {
    return base.cutoffs().stream()
        .allMatch(at -> spare.getOrDefault(at.history(), 0L) >= at.time());
  }

  /**
   * Something that keeps history from being trimmed.
   *
   * @param sinceMicros the wall time of the oldest history that it keeps
   */
  public record Hold(String reason, long sinceMicros) {}
}
