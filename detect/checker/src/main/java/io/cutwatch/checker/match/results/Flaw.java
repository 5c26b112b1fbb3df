package io.cutwatch.checker.match.results;

import io.cutwatch.model.Gap;

/** Why a checker could not report a match, or not at once. Each is a gap of its watch, for good. */
public enum Flaw {
  OVERSIZED("a match was too large to store"),
  MERGED_NAMESAKES("too many separate processes share names to report each combination"),
  RIVAL_RISES(Gap.OF_RIVAL_RISES),
  UNNAMED_KEY("a key was held twice, but an earlier release trimmed its text"),
  UNORDERED_KEY(Gap.ofKey(Gap.WHOLE_RUN, "a key that was trimmed", null).reason()),
  LATE_ARC("an arc came after history of its time had been trimmed"),
  ORDERED_RING(
      "a ring lasted by the times of its arcs, but messages put one's end before another's start"),
  UNSURE_FLAG(Gap.OF_AN_UNSURE_FLAG),
  RIVAL_SCOPES(Gap.OF_RIVAL_SCOPES),
  NOT_CONCURRENT(Gap.OF_A_BUG + "the clocks of a match did not prove it"),
  NOT_IN_TIME(Gap.OF_A_BUG + "the times of a match did not meet its watch"),
  NOT_WHILE_ARMED(Gap.OF_A_BUG + "a match started after its arming had ended"),
  UNBALANCED(Gap.OF_A_BUG + "some changes of its flags reached no matcher");

  private final String reason;

  Flaw(String reason) {
    this.reason = reason;
  }

  public Gap gap() {
    return new Gap(Gap.WHOLE_RUN, reason, true, null, null, null);
  }
}
