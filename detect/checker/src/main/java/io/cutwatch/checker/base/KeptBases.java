package io.cutwatch.checker.base;

import io.cutwatch.model.Arming;

/**
 * The two bases that a checker goes by. Its index has all history after the oldest. A watch passes
 * over the intervals that end in the newest one's cut, if that base was made with the watch.
 */
public record KeptBases(Base oldest, Base newest) {
  /** For a run that has only this one. */
  public static KeptBases of(Base only) {
    return new KeptBases(only, only);
  }

  /** Whether one of the two is later than the other's, and neither is earlier. */
  public boolean isLaterThan(KeptBases other) {
    long trimmed = oldest.number() - other.oldest.number();
    long made = newest.number() - other.newest.number();
    return trimmed >= 0 && made >= 0 && trimmed + made > 0;
  }

  /** Both as a checker must see them that has the processes of this base. */
  public KeptBases recalling(Base earlier) {
    Base first = oldest.recalling(earlier);
    return new KeptBases(first, newest.recalling(first));
  }

  /** A watch that is added late checks all history that is kept. */
  public Base of(Arming arming) {
    return newest.covers(arming) ? newest : oldest;
  }
}
