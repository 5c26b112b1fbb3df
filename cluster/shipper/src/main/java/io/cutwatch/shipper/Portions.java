package io.cutwatch.shipper;

/**
 * How much of its backlog each history of a stream sends in one turn. Each sends the same fraction,
 * so all pass through an outage together. With equal portions the busiest would come last, and a
 * checker could use nothing until it did.
 */
final class Portions {
  /** Small pieces are costly, and no history may starve beside a flood. */
  private static final int MEAN_TO_LEAST = 4;

  final int meanBytes;

  // Of the backlogs that need more than one turn.
  private long allBytes;
  private int backlogs;

  Portions(int meanBytes) {
    this.meanBytes = meanBytes;
  }

  void count(long backlogBytes) {
    if (backlogBytes > meanBytes) {
      allBytes += backlogBytes;
      backlogs++;
    }
  }

  /** Call once every history has been counted. */
  long of(long backlogBytes) {
    if (backlogBytes <= meanBytes || backlogs == 0) {
      return meanBytes;
    }
    return Math.max(meanBytes / MEAN_TO_LEAST, backlogBytes * meanBytes / (allBytes / backlogs));
  }
}
