package io.cutwatch.checker.derived;

import io.cutwatch.history.HistoryFormat;
import io.cutwatch.watch.Condition;
import io.cutwatch.watch.Term;
import java.util.List;
import java.util.function.Function;
import java.util.stream.Stream;

/** Rewrites a condition so that it has no comparison of gauges. Any other stays as it is. */
public final class FlagsOnly {
  private FlagsOnly() {}

  /**
   * In terms of {@link DerivedFlag}s. It has the same local parts and intervals, but does not
   * compare the values of two processes.
   */
  public static Condition derived(Condition condition) {
    Condition compared = rewrite(condition, FlagsOnly::derive);
    return compared.hasOnce()
        ? compared.withTerms(compared.terms().stream().flatMap(FlagsOnly::deriveOnce).toList())
        : compared;
  }

  /**
   * A term of the group needs no interval beside the others, so its {@link GroupFlag} has NOT. But
   * one without NOT has risen, which lets a join find its key and its process.
   */
  private static Stream<Term> deriveOnce(Term term) {
    Term risen = as(term.negated(), new OnceFlag(term.flag()).name(), term).in(term.group());
    if (term.group() == null) {
      return Stream.of(term.once() ? risen : term);
    }
    Term own = as(true, new GroupFlag(term.negated(), term.once(), term.flag()).name(), term);
    return term.negated() && !term.once()
        ? Stream.of(own.in(term.group()))
        : Stream.of(risen.withOnce(term.once()), own.in(term.group()));
  }

  /**
   * In terms of the histories' flags, which say only whether a gauge has a value. It tells which
   * changes and processes the condition is about, and nothing of its matches. ONCE stays.
   */
  public static Condition recorded(Condition condition) {
    return rewrite(
        condition,
        term ->
            term.sides().stream()
                .map(
                    side ->
                        as(term.negated(), HistoryFormat.gaugeFlag(side.flag()), side)
                            .withOnce(term.once())));
  }

  private static Stream<Term> derive(Term term) {
    if (!term.comparesProcesses()) {
      return Stream.of(
          as(term.negated(), new LocalTest(term).name(), LocalTest.subjectOf(term))
              .withOnce(term.once()));
    }
    return term.sides().stream().map(side -> as(false, PairedGauge.of(term, side).name(), side));
  }

  /** The flags that are derived from comparisons under ONCE, as if those had no ONCE. */
  public static List<Term> testsUnderOnce(Condition condition) {
    return condition.terms().stream()
        .filter(term -> term.once() && term.comparison() != null)
        .flatMap(term -> derive(term.withOnce(false)))
        .toList();
  }

  private static Term as(boolean negated, String flag, Term side) {
    return new Term(negated, flag, side.key(), side.process());
  }

  private static Condition rewrite(Condition condition, Function<Term, Stream<Term>> ofGauges) {
    return condition.hasGauges()
        ? condition.withTerms(
            condition.terms().stream()
                .flatMap(term -> term.comparison() == null ? Stream.of(term) : ofGauges.apply(term))
                .distinct()
                .toList())
        : condition;
  }
}
