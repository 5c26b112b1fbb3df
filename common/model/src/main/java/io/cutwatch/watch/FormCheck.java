package io.cutwatch.watch;

import io.cutwatch.model.BadInputException;
import io.cutwatch.watch.AtLeast.Counted;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;

/** Refuses forms that have no meaning together, or that could not be checked in polynomial time. */
final class FormCheck {
  private static final int MAX_PARTS = 16;
  private static final int MAX_LINKED_KEYS = 6;

  private FormCheck() {}

  static void check(Condition condition) {
    List<Term> terms = condition.terms();
    if (condition.hasCycle()) {
      Rings.check(condition);
    } else if (terms.stream().anyMatch(Term::countsHolds)) {
      checkHolds(terms);
    }
    if (condition.hasOnce()) {
      OnceCheck.check(condition);
    }
    checkKeys(condition);
    if (terms.stream().filter(Term::counts).count() > ConditionParser.MAX_AT_LEAST) {
      throw new BadInputException(
          "the condition has more than "
              + ConditionParser.MAX_AT_LEAST
              + " terms with AT LEAST, AT MOST or TWICE");
    }
    if (terms.stream().filter(Term::comparesProcesses).count() > 1) {
      throw new BadInputException(
          "a watch can have only one comparison between the gauges of two processes: with several,"
              + " finding a match is NP-complete");
    }
    for (Term term : terms) {
      checkGauges(term, terms);
      if (term.negated() && term.comparesProcesses()) {
        throw new BadInputException(
            term + ": a comparison between two processes takes no NOT; write the opposite one");
      }
      if (term.process() instanceof AtLeast some
          && some.counted() == Counted.HOLDS_BEGUN
          && condition.wallKeyword() != null) {
        throw new BadInputException(
            "TWICE takes no " + condition.wallKeyword() + ", since its holds never end");
      }
    }
  }

  private static void checkKeys(Condition condition) {
    Set<Operand> linked = new HashSet<>();
    Set<Variable> ordered = new HashSet<>();
    condition
        .orders()
        .forEach(order -> ordered.addAll(order.right() == null ? List.of() : order.variables()));
    for (Term term : condition.sides().toList()) {
      Operand key = term.key();
      if (key instanceof KeyParts divided && divided.parts().size() > MAX_PARTS) {
        throw new BadInputException(
            "a key of " + Names.spell(term.flag()) + " has more than " + MAX_PARTS + " parts");
      }
      if (!term.negated()
          && (key instanceof KeyParts || (key instanceof Variable && ordered.contains(key)))) {
        linked.add(key);
      }
    }
    if (linked.stream().map(FormCheck::variablesOf).distinct().count() > MAX_LINKED_KEYS) {
      throw new BadInputException(
          "the condition has more than "
              + MAX_LINKED_KEYS
              + " keys that have parts or are ordered, and differ in"
              + " their variables: finding keys that fit each other is NP-complete, and each can multiply the work");
    }
  }

  private static Set<Operand> variablesOf(Operand key) {
    return KeyParts.partsOf(key).stream()
        .filter(Variable.class::isInstance)
        .collect(Collectors.toSet());
  }

  private static void checkGauges(Term term, List<Term> terms) {
    if (term.comparesProcesses() && terms.stream().anyMatch(Term::counts)) {
      throw new BadInputException(
          term
              + ": a comparison between two processes does not go with AT LEAST, AT MOST or TWICE,"
              + " since each pair of values would need a count of its own");
    }
    List<Variable> left = term.keyVariables();
    List<Variable> right = term.sides().get(term.sides().size() - 1).keyVariables();
    if (!term.comparesProcesses() && !left.containsAll(right) && !right.containsAll(left)) {
      throw new BadInputException(
          term
              + ": of two gauges on one process, one must have all the other's key variables,"
              + " or each change would be compared with every key");
    }
  }

  /** Instances are sought among the keys that have enough holds. */
  private static void checkHolds(List<Term> terms) {
    List<Variable> variables =
        terms.stream()
            .flatMap(term -> term.sides().stream())
            .flatMap(term -> term.keyVariables().stream())
            .toList();
    if (terms.stream().anyMatch(term -> term.process() instanceof Variable)) {
      throw new BadInputException(
          "a watch with HOLDS or TWICE takes no process variable: for any process, write AT LEAST 1 flag@*");
    }
    if (terms.stream()
        .noneMatch(term -> term.countsHolds() && term.keyVariables().containsAll(variables))) {
      throw new BadInputException(
          "in a watch with HOLDS or TWICE, the key of one such term must have every variable");
    }
    if (terms.stream().anyMatch(term -> term.countsHolds() && term.comparison() != null)) {
      throw new BadInputException("a gauge has no holds");
    }
  }
}
