package io.cutwatch.checker.index;

/**
 * Where the checker changes its method. No answer depends on these, so a test can lower them, and
 * meet in a small run what only a large one would.
 *
 * @param turnEffort a share's turn has at least so much {@link Effort}
 * @param partsToSkipAhead a watch without variables jumps from start to start with so many parts
 * @param scoreOfReaders a flag is taken for that of readers above this score of overlaps
 * @param proposalsToRemember fewer are cheaper to propose again than to remember
 * @param lingerNanos an arming that has ended keeps its state so long, since history is often late
 * @param mostAtOnce see {@link #cap}
 */
public record Thresholds(
    long turnEffort,
    int partsToSkipAhead,
    int scoreOfReaders,
    int proposalsToRemember,
    long lingerNanos,
    int mostAtOnce,
    Shortcuts shortcuts) {
  /** A turn is a few milliseconds, and three overlaps in a row reach the score. */
  public static final Thresholds USUAL =
      new Thresholds(200_000, 16, 24, 16, 10_000_000_000L, Integer.MAX_VALUE, Shortcuts.USUAL);

  public Thresholds with(Shortcuts others) {
    return new Thresholds(
        turnEffort,
        partsToSkipAhead,
        scoreOfReaders,
        proposalsToRemember,
        lingerNanos,
        mostAtOnce,
        others);
  }

  /** Each limit on a batch, a width or a number of tries passes through here. It is at least 1. */
  public int cap(int usual) {
    return Math.min(usual, mostAtOnce);
  }
}
