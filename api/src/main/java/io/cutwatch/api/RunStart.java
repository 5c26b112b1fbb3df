package io.cutwatch.api;

import io.cutwatch.model.WatchSpec;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * What is known of a run as it starts.
 *
 * @param roster null to give it at the finish
 * @param hosts hosts that take part, besides those whose shippers the cluster knows
 */
public record RunStart(@Nullable List<String> roster, List<String> hosts, List<WatchSpec> watches) {
  public RunStart {
    hosts = Objects.requireNonNullElse(hosts, List.of());
    watches = Objects.requireNonNullElse(watches, List.of());
  }

  public static RunStart watching(List<WatchSpec> watches) {
    return new RunStart(null, List.of(), watches);
  }
}
