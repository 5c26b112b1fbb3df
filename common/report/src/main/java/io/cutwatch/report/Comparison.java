package io.cutwatch.report;

import java.util.List;

/** How a run's detections differ from those in an earlier report of this other run. */
public record Comparison(String run, List<OfWatch> watches) {
  /**
   * One watch's part.
   *
   * @param newCount detections whose ids the earlier report lacks
   * @param repeatedCount the other detections
   * @param goneCount ids that only the earlier report has
   */
  public record OfWatch(String name, long newCount, long repeatedCount, long goneCount) {}
}
