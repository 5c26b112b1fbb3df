package io.cutwatch.checker.base;

import io.cutwatch.watch.Condition;
import io.cutwatch.watch.Name;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;

/** Some conditions. In a large run most name a few processes, and are nothing to the others. */
final class ByProcess {
  private final List<Condition> aboutAny = new ArrayList<>();
  private final Map<String, List<Condition>> byName = new HashMap<>();

  ByProcess(List<Condition> conditions) {
    for (Condition condition : conditions) {
      if (condition.terms().stream().allMatch(term -> term.process() instanceof Name)) {
        condition.terms().stream()
            .map(term -> ((Name) term.process()).text())
            .distinct()
            .forEach(
                name -> byName.computeIfAbsent(name, first -> new ArrayList<>()).add(condition));
      } else {
        aboutAny.add(condition);
      }
    }
  }

  /** At least those that have a term on a process of this name. */
  List<Condition> about(String process) {
    return Stream.concat(aboutAny.stream(), byName.getOrDefault(process, List.of()).stream())
        .toList();
  }
}
