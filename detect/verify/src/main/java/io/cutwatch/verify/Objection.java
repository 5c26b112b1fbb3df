package io.cutwatch.verify;

import static java.util.Objects.requireNonNull;

import io.cutwatch.history.CorruptHistoryException;
import io.cutwatch.verify.Verification.Outcome;

/** Something in a detection that does not check out. */
final class Objection extends RuntimeException {
  private static final long serialVersionUID = 1L;

  private final Outcome outcome;

  private Objection(Outcome outcome, String reason) {
    super(reason);
    this.outcome = outcome;
  }

  static Objection refuted(String reason) {
    return new Objection(Outcome.REFUTED, reason);
  }

  static Objection unproven(String reason) {
    return new Objection(Outcome.UNPROVEN, reason);
  }

  static Objection unreadable(CorruptHistoryException cause) {
    return unproven("a history cannot be read: " + cause.getMessage());
  }

  boolean refutes() {
    return outcome == Outcome.REFUTED;
  }

  Verification verification() {
    return new Verification(outcome, requireNonNull(getMessage()));
  }
}
