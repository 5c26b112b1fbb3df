package io.cutwatch.checker.match.pattern;

import io.cutwatch.watch.Condition;
import io.cutwatch.watch.Glob;
import io.cutwatch.watch.Name;
import io.cutwatch.watch.Operand;
import io.cutwatch.watch.Term;
import io.cutwatch.watch.Variable;
import java.util.Comparator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.function.UnaryOperator;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * What is left of a watch without its IN, its clauses and the names of its variables. Watches with
 * the same are <em>kin</em>, and one matcher can propose instances for them all.
 *
 * @param hasSlack they have WITHIN or FOR. Their holders may never talk, and would then all overlap
 *     for a matcher that had neither
 */
public record Kinship(List<Term> terms, Set<Condition.Difference> differences, boolean hasSlack) {
  // These bound the search for a watch's own binding of an instance.
  private static final int MAX_TERMS = 8;
  private static final int MAX_VARIABLES = 4;

  /** Null for a watch that has no kin. */
  static @Nullable Kinship of(Condition condition) {
    List<Term> terms = condition.terms();
    if (terms.size() > MAX_TERMS
        || condition.findsOutages()
        || condition.hasGauges()
        || condition.hasOnce()
        || condition.looksIntoKeys()
        || terms.stream().anyMatch(t -> t.process() instanceof Glob || t.counts())
        || terms.stream()
            .noneMatch(t -> t.process() instanceof Variable || t.key() instanceof Variable)) {
      return null;
    }
    List<Operand> free = freeOperands(condition);
    UnaryOperator<Operand> renamed =
        each -> free.contains(each) ? variable(free.indexOf(each)) : each;
    return free.size() > MAX_VARIABLES
        ? null
        : new Kinship(
            inOrder(terms)
                .map(
                    t ->
                        new Term(
                            t.negated(),
                            t.flag(),
                            t.key() instanceof Variable key ? renamed.apply(key) : t.key(),
                            renamed.apply(t.process())))
                .toList(),
            condition.differences().stream()
                .map(
                    d ->
                        new Condition.Difference(
                            variable(free.indexOf(d.one())), variable(free.indexOf(d.other()))))
                .collect(Collectors.toSet()),
            condition.slackMicros() != null);
  }

  /**
   * Those that become its variables, in their order. A named process can be one only where no
   * variable might bind that process too.
   */
  static List<Operand> freeOperands(Condition condition) {
    boolean allNamed = condition.terms().stream().allMatch(t -> t.process() instanceof Name);
    Set<Operand> free = new LinkedHashSet<>();
    for (Term term : inOrder(condition.terms()).toList()) {
      if (term.key() instanceof Variable key) {
        free.add(key);
      }
      if (term.process() instanceof Variable || (allNamed && !term.negated())) {
        free.add(term.process());
      }
    }
    return List.copyOf(free);
  }

  /** Of several key variables the first decides the share, so their terms keep their order. */
  private static Stream<Term> inOrder(List<Term> terms) {
    return terms.stream().map(Term::key).filter(Variable.class::isInstance).distinct().count() > 1
        ? terms.stream()
        : terms.stream().sorted(Comparator.comparing(Term::flag).thenComparing(Term::negated));
  }

  public boolean isProcess(int variable) {
    return terms.stream().anyMatch(term -> term.process().equals(variable(variable)));
  }

  static Variable variable(int number) {
    return new Variable("v" + number);
  }
}
