package io.cutwatch.oracle;

import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;

/**
 * The earliest match of one instance.
 *
 * @param bindings all that give this instance; a report may show any one
 * @param cut by process
 */
public record Match(
    Set<Fact> instance, List<Map<String, String>> bindings, Map<String, Interval> cut) {
  /** The facts about one process of the cut. */
  public Set<Fact> part(String process) {
    return instance.stream()
        .filter(fact -> fact.process().equals(process))
        .collect(Collectors.toSet());
  }

  @Override
  public String toString() {
    return bindings.get(0) + " " + cut.values();
  }
}
