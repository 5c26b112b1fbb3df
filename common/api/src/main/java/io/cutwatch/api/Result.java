package io.cutwatch.api;

import io.cutwatch.model.RunEnding;

/** What a watch means for the job that ran it, from the least to the most pressing. */
public enum Result {
  PASSED,
  INCOMPLETE,
  FAILED;

  /**
   * A gap beside known detections may hide one that is not, and the rest of a program that was cut
   * short may have had any.
   */
  public static Result of(
      Verdict verdict, boolean isExpected, boolean allAreKnown, boolean hasGaps, boolean cutShort) {
    if (verdict == Verdict.INCOMPLETE || (verdict == Verdict.NEVER_HELD && cutShort)) {
      return INCOMPLETE;
    } else if (isExpected == (verdict == Verdict.DETECTED)) {
      return PASSED;
    } else if (isExpected || !allAreKnown) {
      return FAILED;
    }
    return hasGaps || cutShort ? INCOMPLETE : PASSED;
  }

  /** That of a whole job, if this is the most pressing of its watches'. */
  public Result after(RunEnding ending) {
    if (!ending.errors().isEmpty()) {
      return FAILED;
    }
    return this == PASSED && ending.cutShort() ? INCOMPLETE : this;
  }
}
