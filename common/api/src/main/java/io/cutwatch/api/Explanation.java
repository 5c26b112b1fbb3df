package io.cutwatch.api;

import com.fasterxml.jackson.annotation.JsonInclude;
import io.cutwatch.model.Excerpt;
import io.cutwatch.model.Insight;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * What happened around a detection, or why a watch has not held. It has one of the first two
 * fields. {@link Insight} describes the last two.
 *
 * @param detection with the ends that have become known since it was reported
 * @param trimmedMicros if history has been trimmed, the wall time up to which it has
 * @param keptMicros if the detection's own history has been trimmed since, when this was worked out
 * @param removed the detection's watch has been removed
 */
public record Explanation(
    @Nullable Reported detection,
    @Nullable WatchReport watch,
    List<Insight.PartCount> parts,
    @Nullable Excerpt excerpt,
    @Nullable Long trimmedMicros,
    @Nullable Long keptMicros,
    @JsonInclude(JsonInclude.Include.NON_DEFAULT) boolean removed) {
  public Explanation(
      @Nullable Reported detection,
      @Nullable WatchReport watch,
      List<Insight.PartCount> parts,
      @Nullable Excerpt excerpt) {
    this(detection, watch, parts, excerpt, null, null, false);
  }

  public Explanation of(Reported marked) {
    return new Explanation(marked, watch, parts, excerpt, trimmedMicros, keptMicros, removed);
  }

  public Explanation ofRemovedWatch() {
    return new Explanation(detection, watch, parts, excerpt, trimmedMicros, keptMicros, true);
  }
}
