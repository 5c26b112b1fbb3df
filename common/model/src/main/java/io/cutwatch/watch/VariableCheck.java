package io.cutwatch.watch;

import io.cutwatch.model.BadInputException;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.Set;

/** Refuses a condition whose variables could not be bound. */
final class VariableCheck {
  private VariableCheck() {}

  static void check(Condition condition) {
    Set<Variable> bound = new HashSet<>();
    Set<Variable> processes = new HashSet<>();
    Set<Variable> used = new LinkedHashSet<>();
    for (Term term : condition.terms()) {
      Set<Variable> seen = term.negated() ? used : bound;
      if (term.key() instanceof Variable key) {
        seen.add(key);
      }
      if (term.process() instanceof Variable process) {
        seen.add(process);
        processes.add(process);
      }
    }
    for (Condition.Difference difference : condition.differences()) {
      if (difference.one().equals(difference.other())) {
        throw new BadInputException(difference.one() + " cannot differ from itself");
      }
      used.add(difference.one());
      used.add(difference.other());
    }
    condition.restrictions().forEach(restriction -> used.add(restriction.variable()));
    used.removeAll(bound);
    if (!used.isEmpty()) {
      throw new BadInputException(
          "the variable " + used.iterator().next() + " must occur in a term without NOT");
    }
    for (Condition.Restriction restriction : condition.restrictions()) {
      if (!processes.contains(restriction.variable())) {
        throw new BadInputException(
            "IN limits a process, but " + restriction.variable() + " stands only for a key");
      }
    }
    if (bound.size() > ConditionParser.MAX_VARIABLES) {
      throw new BadInputException(
          "the condition has more than " + ConditionParser.MAX_VARIABLES + " variables");
    }
  }
}
