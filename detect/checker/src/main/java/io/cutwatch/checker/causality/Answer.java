package io.cutwatch.checker.causality;

/** Whether one event happened before another. */
public enum Answer {
  YES,
  NO,
  /** Unknown until more history arrives. */
  LATE,
  /** Unknown for good: a NO can never be proved. */
  LOST
}
