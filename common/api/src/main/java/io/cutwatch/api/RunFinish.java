package io.cutwatch.api;

import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * What is known of a run as it finishes.
 *
 * @param roster null if it was given at the start, or is not known
 * @param hosts hosts that took part, besides those whose shippers the cluster knows
 */
public record RunFinish(@Nullable List<String> roster, List<String> hosts) {
  public RunFinish {
    hosts = Objects.requireNonNullElse(hosts, List.of());
  }

  public static RunFinish of(@Nullable List<String> roster) {
    return new RunFinish(roster, List.of());
  }
}
