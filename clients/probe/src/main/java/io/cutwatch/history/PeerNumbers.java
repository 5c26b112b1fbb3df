package io.cutwatch.history;

import java.util.Arrays;

/**
 * Which of a history's peer numbers stand for processes that its run has forgotten. The other peers
 * have consecutive <em>places</em>, so a reader's table has no room for those. Immutable.
 */
public final class PeerNumbers {
  /** Each number is its own place. */
  public static final PeerNumbers ALL_KEPT = new PeerNumbers(new int[0], 0);

  /** In place of a place. */
  public static final int FORGOTTEN = -1;

  private static final int FROM = 0;
  private static final int TO = 1;
  private static final int TOTAL = 2;
  private static final int WORDS = 3;

  /** For each range of forgotten numbers: its bounds, and how many are forgotten up to its end. */
  private final int[] ranges;

  private final int end;

  private PeerNumbers(int[] ranges, int end) {
    this.ranges = ranges;
    this.end = end;
  }

  /** The reverse of {@link #toArray}. */
  public static PeerNumbers of(int[] saved) {
    return saved.length == 0 ? ALL_KEPT : new PeerNumbers(saved, saved.length);
  }

  public int[] toArray() {
    return Arrays.copyOf(ranges, end);
  }

  /**
   * With the next numbers forgotten too. The result shares an array with this, so call it only on
   * the latest.
   *
   * @param places how many peers have a place so far
   */
  public PeerNumbers skipping(int places, long count) {
    if (count > Integer.MAX_VALUE / 2 - places - forgotten()) {
      throw new CorruptHistoryException("a record skips too many peers");
    }
    int[] more = end < ranges.length ? ranges : Arrays.copyOf(ranges, 2 * end + WORDS);
    more[end + FROM] = places + forgotten();
    more[end + TO] = more[end + FROM] + (int) count;
    more[end + TOTAL] = forgotten() + (int) count;
    return new PeerNumbers(more, end + WORDS);
  }

  /** How many numbers have no place. */
  public int forgotten() {
    return end == 0 ? 0 : ranges[end - WORDS + TOTAL];
  }

  /** The place of a number that has been given out, or {@link #FORGOTTEN}. */
  public int placeOf(int number) {
    int begun = 0;
    for (int high = end / WORDS; begun < high; ) {
      int middle = (begun + high) >>> 1;
      if (ranges[WORDS * middle + FROM] <= number) {
        begun = middle + 1;
      } else {
        high = middle;
      }
    }
    if (begun == 0) {
      return number;
    }
    int last = WORDS * (begun - 1);
    return number < ranges[last + TO] ? FORGOTTEN : number - ranges[last + TOTAL];
  }
}
