package io.cutwatch.watch;

import io.cutwatch.model.BadInputException;
import io.cutwatch.watch.AtLeast.Counted;

/** Refuses the forms that parse, but that the checker cannot decide yet. */
final class Unbuilt {
  private Unbuilt() {}

  static void refuse(Condition condition) {
    for (Term term : condition.terms()) {

      refuse(term.process() instanceof AllBut, "AT MOST");

      refuse(term.process() instanceof AtLeast n && n.counted() == Counted.HOLDS, "HOLDS");

      refuse(term.process() instanceof AtLeast n && n.counted() == Counted.HOLDS_BEGUN, "TWICE");
    }
  }

  private static void refuse(boolean used, String form) {
    if (used) {
      throw new BadInputException(form + " is not supported yet");
    }
  }
}
