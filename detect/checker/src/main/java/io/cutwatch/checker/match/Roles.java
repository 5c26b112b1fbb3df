package io.cutwatch.checker.match;

import io.cutwatch.checker.index.RunIndex;
import io.cutwatch.checker.index.Timeline;
import io.cutwatch.watch.Condition;
import io.cutwatch.watch.Glob;
import io.cutwatch.watch.Term;
import io.cutwatch.watch.Variable;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;

/** Which processes can have a part in a watch, and what such a part starts with. */
final class Roles {
  private final RunIndex run;
  private final List<Term> named;
  private final Collection<List<Term>> variable;

  Roles(RunIndex run, Condition condition) {
    this.run = run;
    Map<Boolean, List<Term>> terms =
        condition.terms().stream()
            .collect(Collectors.partitioningBy(term -> term.process() instanceof Variable));
    named = terms.getOrDefault(false, List.of());
    variable =
        terms.getOrDefault(true, List.of()).stream()
            .collect(Collectors.groupingBy(Term::process))
            .values();
  }

  /** Whether any process could come to have a part, by declaring a flag. */
  boolean isOpenToAll() {
    return !variable.isEmpty();
  }

  /** Whether each instance is about a single process, so that no other can matter to it. */
  boolean isSolo() {
    return named.stream().map(Term::process).distinct().count() + variable.size() == 1
        && named.stream().noneMatch(term -> term.process() instanceof Glob);
  }

  /** Whether the watch names it, or it has declared a flag by which a variable could bind it. */
  boolean includes(Timeline process) {
    return !of(process).isEmpty();
  }

  /** Whether it has a part that holds with no flag raised. */
  boolean holdsUnraised(Timeline process) {
    return of(process).stream().anyMatch(part -> part.stream().allMatch(Term::negated));
  }

  /** The flags that the process's parts need raised. */
  List<Integer> raisedFlags(Timeline process) {
    return of(process).stream()
        .flatMap(List::stream)
        .filter(term -> !term.negated())
        .map(term -> run.flagNames().find(term.flag(), term.key() != null))
        .distinct()
        .toList();
  }

  private List<List<Term>> of(Timeline process) {
    List<List<Term>> parts = new ArrayList<>();
    List<Term> own = named.stream().filter(term -> term.appliesTo(process.process())).toList();
    if (!own.isEmpty()) {
      parts.add(own);
    }
    for (List<Term> part : variable) {
      List<Term> raised = part.stream().filter(term -> !term.negated()).toList();
      if (raised.isEmpty()
          || raised.stream()
              .anyMatch(t -> process.declares(run.flagNames().find(t.flag(), false)))) {
        parts.add(part);
      }
    }
    return parts;
  }
}
