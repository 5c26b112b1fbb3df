package io.cutwatch.watch;

import io.cutwatch.model.BadInputException;
import io.cutwatch.watch.AtLeast.Counted;
import java.util.List;

/** Refuses forms that have no meaning together, or that could not be checked in polynomial time. */
final class FormCheck {
  private FormCheck() {}

  static void check(Condition condition) {
    List<Term> terms = condition.terms();
    if (terms.stream().filter(FormCheck::counts).count() > ConditionParser.MAX_AT_LEAST) {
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

  private static boolean counts(Term term) {
    return term.process() instanceof AtLeast || term.process() instanceof AllBut;
  }
}
