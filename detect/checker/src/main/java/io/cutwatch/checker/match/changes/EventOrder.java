package io.cutwatch.checker.match.changes;

import io.cutwatch.checker.causality.Absentees;
import io.cutwatch.checker.index.RunIndex;
import io.cutwatch.checker.index.Watermark;
import io.cutwatch.checker.match.elimination.Shard;
import org.jspecify.annotations.Nullable;

/**
 * The order in which a watch takes events: by Lamport time, or by the wall clock. The order matters
 * only for speed, and should be the order in which the holders of a key take turns.
 *
 * <p>Holders that never talk do so only on the wall clock. But where hosts' clocks differ by more
 * than a stamped hand-over takes, that clock has them out of turn. So a watch that may go by it
 * changes to the order that has lately had fewer rises out of turn.
 */
public final class EventOrder {
  private static final int RISES_PER_REVIEW = 256;
  private static final int FEW_OUT_OF_TURN = 4;

  /** So many after a change do not count, since they may have been sorted before it. */
  private static final int RISES_TO_SETTLE = 1024;

  /** What the other order gave counts a little less at each review, so it is tried again. */
  private static final double FADING = 0.99;

  private final RunIndex run;
  private final @Nullable Absentees absentees;
  private final boolean mayGoByWall;
  private boolean awaitsCauses = true;
  private boolean byWall;
  private int unsettled;
  private int rises;
  private int outOfTurn;
  private double outOfTurnInOther;

  // After a change, ranks go on from the last one, since some of the old order are still queued.
  private boolean changed;
  private long lastRank;
  private long offset;

  public EventOrder(Shard shard, boolean mayGoByWall) {
    run = shard.run();
    absentees = shard.absentees();
    this.mayGoByWall = mayGoByWall;
    byWall = mayGoByWall;
  }

  /** For a watch that needs only each process's own order, and so waits for no cause. */
  public static EventOrder asRead(Shard shard) {
    var order = new EventOrder(shard, false);
    order.awaitsCauses = false;
    return order;
  }

  /** For each rise of a flag whose holders should take turns. */
  public void countRise(boolean inTurn) {
    if (unsettled > 0) {
      unsettled--;
      return;
    }
    outOfTurn += inTurn ? 0 : 1;
    if (++rises < RISES_PER_REVIEW) {
      return;
    }
    outOfTurnInOther *= FADING;
    if (mayGoByWall && outOfTurn > FEW_OUT_OF_TURN + outOfTurnInOther) {
      byWall = !byWall;
      changed = true;
      unsettled = RISES_TO_SETTLE;
      outOfTurnInOther = outOfTurn;
    }
    rises = 0;
    outOfTurn = 0;
  }

  boolean byWall() {
    return byWall;
  }

  /** Within a microsecond, falls come first. */
  long rank(long time, long wall, boolean raises) {
    long plain = byWall ? 2 * wall + (raises ? 1 : 0) : time;
    offset = changed ? lastRank - plain : offset;
    changed = false;
    lastRank = offset + plain;
    return lastRank;
  }

  /** Whether late history holds a watch where it was at this {@link Watermark#version}. */
  boolean isHeldSince(long version) {
    Watermark watermark = run.watermark();
    return awaitsCauses
        && absentees == null
        && watermark.hasLate()
        && watermark.version() == version
        && !run.facts().finished();
  }

  /** Whether it is a scout's, and the event is one of an absentee's. */
  boolean doesWithout(int timeline, long time) {
    return absentees != null && absentees.lacks(timeline, time);
  }

  /** Whether the events that should come before this one have been read. */
  boolean isReady(int timeline, long time) {
    if (!awaitsCauses) {
      return true;
    }
    Watermark watermark = run.watermark();
    // A backlog is read in Lamport order, so only its end settles the wall clock's.
    if (byWall && run.facts().finished() && !watermark.isAllReady()) {
      return false;
    }
    return absentees == null
        ? watermark.isReady(timeline, time)
        : watermark.isReadyButForLate(timeline, time) && !doesWithout(timeline, time);
  }
}
