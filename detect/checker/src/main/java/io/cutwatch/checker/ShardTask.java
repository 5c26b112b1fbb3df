package io.cutwatch.checker;

import io.cutwatch.checker.causality.Handoffs;
import io.cutwatch.checker.index.Effort;
import io.cutwatch.checker.index.RunIndex;
import io.cutwatch.checker.match.WatchChecker;
import io.cutwatch.checker.match.elimination.Shard;
import io.cutwatch.checker.scratch.Pager;
import io.cutwatch.checker.scratch.Scratch;
import java.util.ArrayList;
import java.util.List;

/** Gives the shares of one {@link Shard} their turns, for one step. */
final class ShardTask implements Runnable {
  /** A share's turn is a few milliseconds at least. */
  private static final long MIN_TURN_EFFORT = 200_000;

  /** After a long read it is longer, so that a share which keeps up needs only one. */
  private static final long TURN_EFFORT_PER_RECORD = 3;

  /** However many shares are busy, a step ends after so many full turns. */
  private static final int TURNS_PER_STEP = 3;

  /** Reading waits for a share that is so many records behind, for each stride of the run. */
  private static final long MAX_RECORDS_BEHIND = 250_000;

  /** A share that is added after so many records is late. */
  private static final long RECORDS_BEFORE_LATE = 100_000;

  /** Reading does not wait for a share that spends more on each: about half a microsecond. */
  private static final long MAX_EFFORT_PER_RECORD = 100;

  /** A share that finds a match for less than this is in a flood. */
  private static final long FLOOD_EFFORT_PER_MATCH = 20_000;

  private static final class Turn {
    final WatchChecker share;
    boolean busy = true;
    long levelAtRecords;
    long effortSinceLevel;
    long matchesSinceLevel;

    /** The share began far behind, and has yet to catch up. */
    boolean late;

    Turn(WatchChecker share, boolean late) {
      this.share = share;
      this.late = late;
    }
  }

  final Pager pager;
  final Effort effort;
  private final RunIndex run;
  private final Handoffs handoffs;
  private final List<Turn> turns = new ArrayList<>();
  private int next;
  private long nowNanos;
  private long recordsAtLastStep;
  private long turnEffort = MIN_TURN_EFFORT;
  private boolean busy;
  private boolean holdsReading;

  ShardTask(RunIndex run, Pager pager) {
    this.run = run;
    this.pager = pager;
    effort = new Effort(pager);
    handoffs = new Handoffs(run, effort);
  }

  /** For the share that has this scratch. */
  Shard shard(Scratch scratch) {
    return new Shard(run, scratch, effort, handoffs);
  }

  void add(WatchChecker share) {
    turns.add(new Turn(share, run.recordsRead() > RECORDS_BEFORE_LATE));
  }

  void remove(WatchChecker share) {
    turns.removeIf(turn -> turn.share == share);
  }

  int size() {
    return turns.size();
  }

  void setTime(long nanos) {
    nowNanos = nanos;
  }

  @Override
  public void run() {
    int stride = run.stride();
    long newRecords = run.recordsRead() - recordsAtLastStep;
    recordsAtLastStep = run.recordsRead();
    if (newRecords > 0) {
      turnEffort = Math.max(MIN_TURN_EFFORT, TURN_EFFORT_PER_RECORD * newRecords);
    }
    long stop = effort.total() + TURNS_PER_STEP * turnEffort;
    int left = turns.size();
    for (; left > 0 && effort.total() < stop; left--) {
      next = (next + 1) % turns.size();
      take(turns.get(next), turnEffort);
    }
    busy = false;
    holdsReading = false;
    for (int i = 1; i <= turns.size(); i++) {
      Turn turn = turns.get((next + i) % turns.size());
      turn.busy |= i <= left;
      busy |= turn.busy;
      holdsReading |= turn.busy && isWorthWaitingFor(turn, stride);
    }
  }

  private void take(Turn turn, long allowed) {
    long before = effort.total();
    long matchesBefore = effort.matches();
    turn.busy = turn.share.step(nowNanos, allowed);
    turn.matchesSinceLevel += effort.matches() - matchesBefore;
    turn.effortSinceLevel += effort.total() - before;
    if (!turn.busy) {
      turn.levelAtRecords = run.recordsRead();
      turn.effortSinceLevel = 0;
      turn.matchesSinceLevel = 0;
      turn.late = false;
    }
  }

  /**
   * A share that falls out of the index's windows gets several times slower. But one that is slow
   * anyway, in a flood, or added late, must not hold up the others.
   */
  private boolean isWorthWaitingFor(Turn turn, int stride) {
    long behind = run.recordsRead() - turn.levelAtRecords;
    return !turn.late
        && turn.matchesSinceLevel * FLOOD_EFFORT_PER_MATCH <= turn.effortSinceLevel
        && behind > MAX_RECORDS_BEHIND * stride
        && behind < 4 * MAX_RECORDS_BEHIND * stride
        && turn.effortSinceLevel < MAX_EFFORT_PER_RECORD * behind;
  }

  /** Whether a share has more to do at once. */
  boolean isBusy() {
    return busy;
  }

  /** Whether the next step should read nothing new. */
  boolean holdsReading() {
    return holdsReading;
  }
}
