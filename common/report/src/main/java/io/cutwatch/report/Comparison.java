package io.cutwatch.report;

import com.fasterxml.jackson.annotation.JsonInclude;
import java.util.List;

/** How a run's detections differ from those in an earlier report of this other run. */
public record Comparison(String run, List<OfWatch> watches) {
  /**
   * One watch's part.
   *
   * @param newCount detections whose ids the earlier report lacks
   * @param repeatedCount the other detections
   * @param goneCount ids that only the earlier report has, if all of this run was checked
   * @param unseenCount those ids otherwise
   */
  public record OfWatch(
      String name,
      long newCount,
      long repeatedCount,
      long goneCount,
      @JsonInclude(JsonInclude.Include.NON_DEFAULT) long unseenCount) {
    public OfWatch ofPartOfARun() {
      return new OfWatch(name, newCount, repeatedCount, 0, goneCount + unseenCount);
    }
  }
}
