package io.cutwatch.watch;

import io.cutwatch.model.Gap;
import java.util.List;
import java.util.function.Predicate;

/**
 * A rule of the Java agent that did not bind, or could not be carried out. Its process says so by
 * declaring a {@link #marker}, which gives a gap to the watches of that flag or gauge alone.
 */
public final class FailedRule {
  private FailedRule() {}

  /** The name of a flag that is never raised. */
  public static String marker(String flag) {
    return UnmatchedPattern.shortened(flag) + " (a rule failed)";
  }

  public static List<Gap> gaps(Condition condition, Predicate<String> isDeclared) {
    return condition.terms().stream()
        .flatMap(term -> term.sides().stream())
        .map(Term::flag)
        .distinct()
        .filter(flag -> isDeclared.test(marker(flag)))
        .map(flag -> "a rule of the agent for " + Names.spell(flag) + " has failed")
        .map(reason -> Gap.late(Gap.WHOLE_RUN, reason))
        .toList();
  }
}
