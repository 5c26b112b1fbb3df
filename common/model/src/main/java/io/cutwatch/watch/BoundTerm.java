package io.cutwatch.watch;

import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * One spelling of a term whose variables have values.
 *
 * @param form all of it but its keys and single processes
 * @param sides one, or two if it compares two gauges
 */
record BoundTerm(Term form, List<Side> sides) {
  private static final Name BLANK = new Name("");

  /** Each is null where the form has no blank for it. */
  record Side(@Nullable String key, @Nullable String process) {}

  /** What the term says under these values: equal sets say the same. */
  static Set<BoundTerm> spellings(
      Term term, Function<Variable, String> keys, Function<Variable, String> processes) {
    List<Term> spellings = new ArrayList<>(List.of(term));
    GaugeComparison comparison = term.comparison();
    Term other = comparison == null ? null : comparison.other();
    if (comparison != null && other != null && comparison.constant() != Long.MIN_VALUE) {
      var left = new Term(false, term.flag(), term.key(), term.process());
      var mirror =
          new GaugeComparison(comparison.relation().mirrored(), left, -comparison.constant());
      spellings.add(
          new Term(
              term.negated(),
              other.flag(),
              other.key(),
              other.process(),
              mirror,
              term.once(),
              term.group()));
    }
    return spellings.stream()
        .map(
            each ->
                new BoundTerm(
                    formOf(each),
                    each.sides().stream().map(side -> bind(side, keys, processes)).toList()))
        .collect(Collectors.toSet());
  }

  private static Side bind(
      Term side, Function<Variable, String> keys, Function<Variable, String> processes) {
    String key =
        side.key() == null || side.key() instanceof Glob ? null : KeyParts.textOf(side.key(), keys);
    return new Side(
        key, isSingle(side.process()) ? KeyParts.textOf(side.process(), processes) : null);
  }

  static Term formOf(Term term) {
    GaugeComparison comparison = term.comparison();
    if (comparison != null && comparison.other() != null) {
      comparison =
          new GaugeComparison(
              comparison.relation(), formOf(comparison.other()), comparison.constant());
    }
    return new Term(
        term.negated(),
        term.flag(),
        term.key() == null || term.key() instanceof Glob ? term.key() : BLANK,
        isSingle(term.process()) ? BLANK : term.process(),
        comparison,
        term.once(),
        term.group());
  }

  private static boolean isSingle(Operand process) {
    return process instanceof Name || process instanceof Variable;
  }
}
