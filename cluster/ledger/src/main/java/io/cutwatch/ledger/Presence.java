package io.cutwatch.ledger;

/** Whether a member is taken to be there. The names are a stored format. */
public enum Presence {
  PRESENT,
  /** Some node has not heard from it for long. It moves no copies, and the member may object. */
  CHALLENGED,
  /** It did not object, so its groups belong on others until it does. */
  ABSENT
}
