package io.cutwatch.api;

import io.cutwatch.model.Gap;
import java.util.List;

/** What a watch means for the job that ran it, from the least to the most pressing. */
public enum Result {
  PASSED,
  INCOMPLETE,
  FAILED;

  /** A gap beside known detections may hide one that is not. */
  public static Result of(
      Verdict verdict, boolean isExpected, boolean allAreKnown, List<Gap> gaps) {
    if (verdict == Verdict.INCOMPLETE) {
      return INCOMPLETE;
    } else if (isExpected == (verdict == Verdict.DETECTED)) {
      return PASSED;
    } else if (isExpected || !allAreKnown) {
      return FAILED;
    }
    return gaps.isEmpty() ? PASSED : INCOMPLETE;
  }
}
