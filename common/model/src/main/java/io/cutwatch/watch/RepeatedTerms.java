package io.cutwatch.watch;

import io.cutwatch.model.BadInputException;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Refuses a term that is written twice in the hope of two holders, which one holder would meet. */
final class RepeatedTerms {
  private RepeatedTerms() {}

  static void check(Term repeated, Condition condition) {
    boolean onOneProcess =
        repeated.process() instanceof Variable
            || (repeated.process() instanceof Name && condition.terms().size() == 1);
    if (repeated.negated() || repeated.comparison() != null || !onOneProcess) {
      return;
    }
    var second = new Term(false, repeated.flag(), repeated.key(), unusedVariable(condition));
    throw new BadInputException(
        repeated
            + " is given twice, but one holder would meet both. For two processes, write "
            + repeated
            + " AND "
            + second
            + ". Two threads of one process cannot be told apart");
  }

  private static Variable unusedVariable(Condition condition) {
    return Stream.concat(
            Stream.of("b", "q"),
            IntStream.range(0, ConditionParser.MAX_VARIABLES).mapToObj(i -> "p" + i))
        .map(Variable::new)
        .filter(each -> !condition.standsForProcess(each) && !condition.standsForKey(each))
        .findFirst()
        .orElseThrow();
  }
}
