package io.cutwatch.api;

import io.cutwatch.model.WatchSpec;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * What is known of a run as it starts.
 *
 * @param roster null to give it at the finish
 * @param hosts hosts that take part, besides those whose shippers the cluster knows
 */
public record RunStart(@Nullable List<String> roster, List<String> hosts, List<WatchSpec> watches) {
  public static RunStart watching(List<WatchSpec> watches) {
    return new RunStart(null, List.of(), watches);
  }
}
