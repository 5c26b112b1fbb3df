package io.cutwatch.checker.match.holds;

import io.cutwatch.checker.index.Breaks;
import io.cutwatch.checker.index.Timeline;
import io.cutwatch.checker.match.changes.Change;

/** What the events of a history mean for holds. */
final class HoldChanges {
  private HoldChanges() {}

  /** A raise with no value begins a hold only if its flag was false. */
  static boolean begins(Change change) {
    return change.raises() && (!change.hasValue() || change.value() > 0);
  }

  /** The time of the first restart or gap after a hold's record. */
  static long clearingAfter(Timeline process, long began) {
    Breaks breaks = process.breaks();
    long split = breaks.nextSplit(began);
    boolean resumes = split != Breaks.NEVER && !breaks.isInGap(split) && !breaks.isRestart(split);
    return resumes ? breaks.nextSplit(split) : split;
  }
}
