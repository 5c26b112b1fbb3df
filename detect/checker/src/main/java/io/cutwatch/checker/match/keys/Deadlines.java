package io.cutwatch.checker.match.keys;

import io.cutwatch.checker.match.elimination.WallLimits;
import io.cutwatch.checker.scratch.Scratch;

/**
 * Lets the wall clock order a key's holders where no message does. Under WITHIN, FOR or WHILE
 * ALIVE, an interval has a <em>deadline</em>: a wall time after which no start can match it.
 *
 * <p>Once a newcomer is past a deadline, that interval may <em>expire</em>. The index then treats
 * it as gone, and the group remembers only the latest such deadline. A newcomer that is not past
 * that one can use no shortcut.
 *
 * <pre>
 * in the group:  the latest deadline of those that have expired, of those that have ended, and of
 *                those that had ended when the latest turn began
 * </pre>
 */
final class Deadlines {
  static final int WORDS = 3;
  private static final int EXPIRED = Groups.DEADLINES;
  private static final int ENDED = Groups.DEADLINES + 1;
  private static final int BEFORE_TURN = Groups.DEADLINES + 2;

  private final Scratch scratch;
  private final WallLimits limits;
  private final Newcomer newcomer;
  private final boolean apply;
  private final boolean endsHaveOne;

  Deadlines(Scratch scratch, WallLimits limits, Newcomer newcomer) {
    this.scratch = scratch;
    this.limits = limits;
    this.newcomer = newcomer;
    apply = limits.setDeadlines();
    endsHaveOne = limits.hasSlack();
  }

  boolean apply() {
    return apply;
  }

  /** An interval of the group has ended at this wall time. Returns {@link #ofEnded}. */
  long end(long group, long wall) {
    return endsHaveOne ? raise(group + ENDED, limits.deadlineOfEnd(wall)) : WallLimits.UNLIMITED;
  }

  long ofEnded(long group) {
    return endsHaveOne ? get(group + ENDED) : WallLimits.UNLIMITED;
  }

  void beginTurn(long group) {
    if (endsHaveOne) {
      scratch.set(group + BEFORE_TURN, scratch.get(group + ENDED));
    }
  }

  long ofEndedBeforeTurn(long group) {
    return endsHaveOne ? get(group + BEFORE_TURN) : WallLimits.UNLIMITED;
  }

  /** Returns false, and does nothing, unless the newcomer is past the deadline. */
  boolean expire(long group, long deadline) {
    boolean past = newcomer.isPast(deadline);
    if (past) {
      raise(group + EXPIRED, deadline);
    }
    return past;
  }

  /** Whether the newcomer is past all that have expired. */
  boolean arePassed(long group) {
    return !apply || newcomer.isPast(get(group + EXPIRED));
  }

  /** Call once nothing treats the expired intervals as gone any more. */
  void revive(long group) {
    if (apply) {
      scratch.set(group + EXPIRED, 0);
    }
  }

  /** A word that is still zero reads as the earliest deadline. */
  long get(long address) {
    return scratch.get(address) ^ Long.MIN_VALUE;
  }

  long raise(long address, long deadline) {
    long latest = Math.max(get(address), deadline);
    scratch.set(address, latest ^ Long.MIN_VALUE);
    return latest;
  }
}
