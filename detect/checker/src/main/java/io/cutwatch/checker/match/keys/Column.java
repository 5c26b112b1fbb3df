package io.cutwatch.checker.match.keys;

/**
 * What an index knows of one flag: where its group lies in a key's row, and what it must overlap,
 * on its key and on other processes, to be in any match.
 */
final class Column {
  /** A flag is a reader's while more than one in so many of its rises overlap another. */
  private static final int RISES_PER_OVERLAP = 8;

  private static final int MOST_SCORE = 4096;
  private static final Column[] NONE = {};

  final int flag;

  /** The columns of its rows, in their order. */
  Column[] row = {this};

  int place;

  /** Its holders are looked up by key. */
  boolean isContested;

  /** Every match needs such an overlap, so its intervals can stay out of tracks. */
  boolean hasRivals;

  /** It has rivals, or another flag must overlap it. */
  boolean isCompared;

  /** It needs its own flag, if this is true, or else one of the {@link #otherRivals}. */
  boolean rivalsItself;

  Column[] otherRivals = NONE;

  /** It needs each of these. So its own holders may overlap all the time, as readers do. */
  Column[] twins = NONE;

  /** How many holders of one key a match needs, if a {@link ChainCover} counts them; or else 0. */
  int holdersNeeded;

  private int overlapScore;

  Column(int flag) {
    this.flag = flag;
  }

  boolean rivalsOnlyItself() {
    return hasRivals && otherRivals.length == 0 && twins.length == 0;
  }

  /** Only the run shows which of two flags is the readers'. No answer depends on the choice. */
  boolean isOfReaders(int leastScore) {
    return overlapScore > leastScore;
  }

  /** For each rise, with whether it overlapped another holder of the same flag and key. */
  void countRise(boolean overlapped) {
    if (twins.length > 0) {
      overlapScore += overlapped ? RISES_PER_OVERLAP : -1;
      overlapScore = Math.max(0, Math.min(MOST_SCORE, overlapScore));
    }
  }
}
