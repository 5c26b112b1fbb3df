package io.cutwatch.checker.match.keys;

import io.cutwatch.checker.index.PackedPoint;
import io.cutwatch.checker.scratch.Scratch;
import org.agrona.collections.LongArrayList;

/**
 * Stands for a crowd of intervals that have been set aside, so that one question does for all. Each
 * of them ended before its point, or has a deadline no later than its own. A newcomer that passes
 * both can match none. See journal/barriers.md.
 */
public final class Barrier {
  /** In scratch, where zeros are one that stands for nothing. */
  public static final int WORDS = 3;

  /** For the end of an interval that has none. */
  public static final long OPEN = 0;

  private static final long NO_POINT = 0;
  private static final long NO_DEADLINE = Long.MIN_VALUE;

  private final Newcomer newcomer;
  private final int crowd;
  private final LongArrayList ends = new LongArrayList();
  private long point = NO_POINT;
  private long deadline = NO_DEADLINE;

  /** How many newcomers in a row have had to visit a crowd. */
  private long crowdedVisits;

  public Barrier(Newcomer newcomer, int crowd) {
    this.newcomer = newcomer;
    this.crowd = crowd;
  }

  public boolean isPassed() {
    return (deadline == NO_DEADLINE || newcomer.isPast(deadline))
        && (point == NO_POINT || newcomer.plainlyFollows(point));
  }

  /**
   * Whether to set more aside, given that the newcomer has so many rivals to visit. Where that does
   * not help, it is tried ever less often.
   */
  public boolean isWorthMoving(long rivals) {
    crowdedVisits = rivals < crowd ? 0 : crowdedVisits + 1;
    return Long.bitCount(crowdedVisits) == 1;
  }

  /** Nothing may count as set aside any more. */
  public void clear() {
    point = NO_POINT;
    deadline = NO_DEADLINE;
  }

  /**
   * For a newcomer that has passed it: takes in an interval, and returns true, if the newcomer is
   * too late for that. Call {@link #move} after the last.
   *
   * @param end a {@link PackedPoint} word, or {@link #OPEN}
   */
  public boolean add(long end, long itsDeadline) {
    if (newcomer.isPast(itsDeadline)) {
      deadline = Math.max(deadline, itsDeadline);
      return true;
    }
    return end != OPEN && newcomer.plainlyFollows(end) && ends.addLong(end);
  }

  /** Goes to a point after all that was added, as early as it can, so that others pass it too. */
  public void move() {
    if (!ends.isEmpty()) {
      if (point != NO_POINT) {
        ends.addLong(point);
      }
      point = newcomer.causeAfter(ends);
      ends.clear();
    }
  }

  public void read(Scratch scratch, long address) {
    point = scratch.get(address);
    deadline = scratch.get(address + 1) ^ NO_DEADLINE;
    crowdedVisits = scratch.get(address + 2);
  }

  public void write(Scratch scratch, long address) {
    scratch.set(address, point);
    scratch.set(address + 1, deadline ^ NO_DEADLINE);
    scratch.set(address + 2, crowdedVisits);
  }
}
