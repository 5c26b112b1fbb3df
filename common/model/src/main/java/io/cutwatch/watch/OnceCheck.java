package io.cutwatch.watch;

import io.cutwatch.model.BadInputException;
import java.util.List;

/** Refuses what has no clear meaning beside ONCE, or no earliest match to seek. */
final class OnceCheck {
  private static final int MAX_TERMS = 16;

  private OnceCheck() {}

  static void check(Condition condition) {
    List<Term> once = condition.terms().stream().filter(Term::isUnderOnce).toList();
    List<Term> plain = condition.withoutOnce().terms();
    if (once.size() > MAX_TERMS) {
      throw new BadInputException("the condition has more than " + MAX_TERMS + " terms under ONCE");
    }
    if (condition.hasGroup()) {
      checkGroup(condition);
    }
    if (condition.whileAlive() && plain.isEmpty()) {
      throw new BadInputException(
          "WHILE ALIVE says nothing here, since every term has ONCE, which no death undoes");
    }
    plain.forEach(OnceCheck::checkBeside);
    for (Term term : once) {
      if (term.comparison() != null && (term.group() != null || term.sides().size() > 1)) {
        throw refusal(
            term,
            "ONCE takes a gauge only outside a group, and compared with a number; mark a flag when the comparison holds");
      }
      if (term.counts() && term.negated()) {
        checkMost(term, condition);
      } else if (term.counts() && mayBeOnSeveralProcesses(plain)) {
        throw refusal(
            term,
            "beside such a count, the terms without ONCE must all be on one process, or no match"
                + " would be the earliest");
      }
    }
  }

  private static void checkGroup(Condition condition) {
    if (condition.wallKeyword() != null) {
      throw new BadInputException(
          "a watch with a group takes no "
              + condition.wallKeyword()
              + " of its own; only WITHIN can be given, inside the parentheses");
    }
    for (Term term : condition.terms()) {
      if (term.counts() || term.process() instanceof Glob) {
        throw refusal(term, "in a watch with a group, each term must be on one process");
      }
    }
  }

  private static void checkBeside(Term plain) {
    if (plain.counts()) {
      throw refusal(plain, "in a watch with ONCE, a count must have ONCE too, and be of processes");
    }
    if (plain.comparesProcesses()) {
      throw refusal(plain, "a comparison between two processes does not go with ONCE");
    }
  }

  /** For a count of the processes that have yet to raise a flag. */
  private static void checkMost(Term term, Condition condition) {
    if (term.process() instanceof AtLeast) {
      throw refusal(
          term,
          "any process that has yet to start would count; write AT MOST n ONCE, of the roster");
    }
    if (condition.terms().stream()
        .filter(other -> other.once() && !other.negated())
        .anyMatch(other -> other.counts() || other.process() instanceof Glob)) {
      throw refusal(
          term,
          "it does not go with ALL ONCE or a count of at least so many, since each choice of"
              + " processes would need a count of its own");
    }
    if (condition.forMicros() != null && condition.terms().stream().allMatch(Term::negated)) {
      throw refusal(term, "under FOR it needs a term without NOT, which says when the time starts");
    }
  }

  private static boolean mayBeOnSeveralProcesses(List<Term> terms) {
    return terms.stream().map(Term::process).distinct().count() > 1
        || terms.stream().anyMatch(term -> term.process() instanceof Glob);
  }

  private static BadInputException refusal(Term term, String reason) {
    return new BadInputException(term + ": " + reason);
  }
}
