package io.cutwatch.oracle;

/** The three answers to a watch. */
public enum Verdict {
  DETECTED,
  NEVER_HELD,
  INCOMPLETE
}
