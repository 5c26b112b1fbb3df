package io.cutwatch.audit;

import io.cutwatch.audit.Findings.Promise;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;

/**
 * Marks a scenario as expected to fail. It then fails if it breaks another promise, or none.
 *
 * @param broken the promises that the issue may break
 */
record KnownIssue(String why, Set<Promise> broken) {
  List<String> surprises(List<String> breaches) {
    if (breaches.stream().noneMatch(this::explains)) {
      return Stream.concat(breaches.stream(), Stream.of("the known issue did not show: " + why))
          .toList();
    }
    return breaches.stream().filter(breach -> !explains(breach)).toList();
  }

  private boolean explains(String breach) {
    return broken.stream().anyMatch(promise -> breach.startsWith(promise + " "));
  }
}
