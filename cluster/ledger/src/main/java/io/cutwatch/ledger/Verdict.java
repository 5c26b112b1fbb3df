package io.cutwatch.ledger;

/** The answer for a watch. */
public enum Verdict {
  DETECTED,
  NEVER_HELD,
  INCOMPLETE
}
