package io.cutwatch.checker.causality;

import io.cutwatch.checker.index.Effort;
import io.cutwatch.checker.index.Frontier;
import io.cutwatch.checker.index.PackedPoint;
import io.cutwatch.checker.index.PointHeap;
import io.cutwatch.checker.index.Receives;
import io.cutwatch.checker.index.RunIndex;
import java.util.function.LongPredicate;
import org.agrona.collections.LongArrayList;

/**
 * Goes back from a point along the most <em>prompt</em> chains first: those that skip the fewest
 * records. A process acts on a message soon after it came, however long that was on its way, so a
 * hop that lags by minutes is found as quickly as any other.
 *
 * <p>Its steps may decode old history, so it lives on credit: it can spend a part of what cones
 * cost, and of what it has saved them. See journal/lagging-hops.md.
 */
final class PromptSearch {
  private static final int STEP_RECORDS = 8;
  private static final int STEP_EFFORT = 50;

  /** A step is charged so much, which allows for the block that it may decode. */
  private static final int STEP_PRICE = 1_000;

  private static final long MOST_CREDIT = 4_096L * STEP_PRICE;
  private static final int LEAST_TURN_STEPS = 2;
  private static final int MOST_TURN_STEPS = 64;
  private static final long TOP_RANK = 1L << 40;

  // A chain pays for each hop, and for each bit in the count of the records skipped there.
  private static final long HOP_PENALTY = 4;
  private static final long SKIP_PENALTY = 2;

  private final Frontier frontier;
  private final Effort effort;
  private final Receives receives;

  /** Its entries have the number of a point in place of a timeline. */
  private final PointHeap open = new PointHeap();

  /** For each: its {@link PackedPoint} word, its chain's penalty, and the records skipped there. */
  private final LongArrayList points = new LongArrayList();

  private long credit = MOST_CREDIT;
  private long usualCone;
  private long earliest;

  /** It grows while this search is the one that finds the chains. */
  private int turnSteps = LEAST_TURN_STEPS;

  PromptSearch(RunIndex run, Effort effort) {
    this.effort = effort;
    frontier = run.frontier();
    receives = new Receives(run);
  }

  /** A question was left to a cone, which took so much effort. */
  void noteCone(long cost) {
    usualCone += (cost - usualCone) / 4;
    credit = Math.min(MOST_CREDIT, credit + cost / 4);
  }

  /** It will go back no further than the earliest time. */
  void begin(int timeline, long time, long earliestTime) {
    open.clear();
    points.clear();
    earliest = earliestTime;
    turnSteps = Math.max(LEAST_TURN_STEPS, turnSteps * 3 / 4);
    add(PackedPoint.of(timeline, time), 0, 0);
  }

  /** Whether it has lately found most chains, and so should begin at once. */
  boolean isLeading() {
    return turnSteps > MOST_TURN_STEPS / 2;
  }

  /** As {@link #advance}, for one turn beside another search. */
  long takeTurn(LongPredicate isGoal) {
    return advance(turnSteps, isGoal);
  }

  /** As {@link #advance}, for as long as a cone would make that worth while. */
  long finish(LongPredicate isGoal) {
    return advance(Math.min(usualCone / STEP_EFFORT, credit / STEP_PRICE) / 2, isGoal);
  }

  /** Returns the first {@link PackedPoint} word that is a goal within so many steps, or else 0. */
  private long advance(long steps, LongPredicate isGoal) {
    for (long left = steps; left > 0 && credit > 0 && !open.isEmpty(); left--) {
      credit -= STEP_PRICE;
      int at = 3 * open.topTimeline();
      open.removeTop();
      long goal = step(points.getLong(at), points.getLong(at + 1), points.getLong(at + 2), isGoal);
      if (goal != 0) {
        credit = Math.min(MOST_CREDIT, credit + usualCone);
        turnSteps = Math.min(MOST_TURN_STEPS, 2 * turnSteps);
        return goal;
      }
    }
    return 0;
  }

  private long step(long point, long penalty, long skipped, LongPredicate isGoal) {
    int timeline = PackedPoint.timeline(point);
    long time = Math.min(PackedPoint.time(point), frontier.known(timeline));
    if (time <= earliest) {
      return 0;
    }
    receives.read(timeline, earliest, time, STEP_RECORDS);
    effort.spend(STEP_EFFORT);
    for (int next = 0; next < receives.size(); next++) {
      if (isGoal.test(receives.heard(next))) {
        return receives.heard(next);
      }
      add(receives.heard(next), penalty + HOP_PENALTY + SKIP_PENALTY * bits(skipped + next), 0);
    }
    add(PackedPoint.of(timeline, receives.rest()), penalty, skipped + receives.size());
    return 0;
  }

  /** A point near the earliest time has little left to search, and so ranks higher. */
  private void add(long point, long penalty, long skipped) {
    long room = PackedPoint.time(point) - earliest;
    int number = points.size() / 3;
    if (room > 0 && number < PackedPoint.MAX_TIMELINES) {
      points.addLong(point);
      points.addLong(penalty);
      points.addLong(skipped);
      open.add(TOP_RANK - penalty - SKIP_PENALTY * bits(skipped) - bits(room), false, number);
    }
  }

  private static int bits(long count) {
    return Long.SIZE - Long.numberOfLeadingZeros(count);
  }
}
