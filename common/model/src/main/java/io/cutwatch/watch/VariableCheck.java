package io.cutwatch.watch;

import io.cutwatch.model.BadInputException;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;

/** Refuses a condition whose variables could not be bound. */
final class VariableCheck {
  private VariableCheck() {}

  static void check(Condition condition) {
    Set<Variable> bound = new HashSet<>();
    Set<Variable> keys = new HashSet<>();
    Set<Variable> used = new LinkedHashSet<>();
    for (Term term : condition.terms()) {
      boolean binds = !term.negated() && !(term.process() instanceof AllBut);
      Set<Variable> seen = binds ? bound : used;
      for (Term side : term.sides()) {
        seen.addAll(side.keyVariables());
        keys.addAll(binds ? side.keyVariables() : List.of());
        if (side.process() instanceof Variable process) {
          seen.add(process);
        }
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
    condition.exclusions().forEach(exclusion -> used.add(exclusion.variable()));
    condition.orders().forEach(order -> used.addAll(order.variables()));
    used.removeAll(bound);
    if (!used.isEmpty()) {
      throw unbound(used.iterator().next(), condition);
    }
    condition.orders().forEach(order -> check(order, keys));
    if (bound.size() > ConditionParser.MAX_VARIABLES) {
      throw new BadInputException(
          "the condition has more than " + ConditionParser.MAX_VARIABLES + " variables");
    }
  }

  private static void check(Condition.Order order, Set<Variable> keys) {
    if (order.left().equals(order.right())) {
      throw new BadInputException(order + " compares a variable with itself");
    }
    for (Variable variable : order.variables()) {
      if (!keys.contains(variable)) {
        throw new BadInputException(
            order + " compares keys, but " + variable + " is bound only as a process");
      }
    }
  }

  private static BadInputException unbound(Variable variable, Condition condition) {
    boolean atMost = condition.terms().stream().anyMatch(term -> term.process() instanceof AllBut);
    return new BadInputException(
        "the variable "
            + variable
            + " must occur in a term without NOT"
            + (atMost ? " or AT MOST" : "")
            + (variable.name().matches(".+-[0-9]*")
                ? "; to subtract, put a space before the -"
                : ""));
  }
}
