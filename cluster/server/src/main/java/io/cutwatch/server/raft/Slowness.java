package io.cutwatch.server.raft;

import java.time.Duration;
import java.util.List;

/**
 * Judges whether a node is slow, from samples of its commit time and the voters'. Each sample is a
 * point for or against a change, so that noise decides nothing.
 */
final class Slowness {
  /** Less is not worth a move, and is within what a busy machine adds by chance. */
  private static final long MARGIN_NANOS = Duration.ofMillis(10).toNanos();

  private static final int POINTS_TO_MARK = 12;
  private static final int FEWEST_POINTS_TO_CLEAR = 5;
  private static final int MOST_POINTS_TO_CLEAR = 640;

  private int points;
  private int pointsToClear = FEWEST_POINTS_TO_CLEAR;
  private int samplesSinceMarked = MOST_POINTS_TO_CLEAR;

  /**
   * Takes a sample, and returns whether the node should be marked as slow.
   *
   * @param votersNanos of every voter, this node included if it is one
   */
  boolean judge(boolean marked, long ownNanos, List<Long> votersNanos) {
    noteMark(marked);
    long usual = votersNanos.stream().sorted().toList().get(votersNanos.size() / 2);
    boolean forChange =
        marked
            ? ownNanos < usual + (usual + MARGIN_NANOS) / 2
            : ownNanos > 2 * usual + MARGIN_NANOS;
    int needed = marked ? pointsToClear : POINTS_TO_MARK;
    points = forChange ? Math.min(needed, points + 1) : Math.max(0, points - 1);
    return points == needed ? !marked : marked;
  }

  /** A node that is slow again soon must then be well for twice as long. */
  private void noteMark(boolean marked) {
    boolean wasMarked = samplesSinceMarked == 0;
    if (marked != wasMarked) {
      points = 0;
    }
    if (marked && !wasMarked) {
      pointsToClear =
          samplesSinceMarked < MOST_POINTS_TO_CLEAR
              ? Math.min(MOST_POINTS_TO_CLEAR, 2 * pointsToClear)
              : FEWEST_POINTS_TO_CLEAR;
    }
    samplesSinceMarked = marked ? 0 : Math.min(MOST_POINTS_TO_CLEAR, samplesSinceMarked + 1);
  }

  /** The node is not marked, but lately seemed slow. */
  boolean isSuspected() {
    return samplesSinceMarked > 0 && points > 0;
  }
}
