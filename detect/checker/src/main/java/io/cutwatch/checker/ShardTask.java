package io.cutwatch.checker;

import io.cutwatch.checker.causality.Handoffs;
import io.cutwatch.checker.causality.ScannedPasts;
import io.cutwatch.checker.index.Effort;
import io.cutwatch.checker.index.Recall;
import io.cutwatch.checker.index.RunIndex;
import io.cutwatch.checker.match.WatchChecker;
import io.cutwatch.checker.match.elimination.Shard;
import io.cutwatch.checker.scratch.Pager;
import io.cutwatch.checker.scratch.Scratch;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.function.Function;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Gives the shares of one {@link Shard} their turns. One with nothing to do sleeps, and costs a
 * step nothing.
 */
final class ShardTask implements Runnable {
  /** After a long read a turn is longer, so that a share which keeps up needs only one. */
  private static final long TURN_EFFORT_PER_RECORD = 3;

  /** However many shares are busy, a step ends after so many full turns. */
  private static final int TURNS_PER_STEP = 3;

  /** While every thread has work, a share that reading would wait for gets so many more. */
  private static final int FURTHER_TURNS = 12;

  private static final int IDLE_TURNS_PER_TURN = 16;

  /** Reading waits for a share that is so many records behind, for each stride of the run. */
  private static final long MAX_RECORDS_BEHIND = 250_000;

  /** A share that is added after so many records, for each stride, is late. */
  private static final long RECORDS_BEFORE_LATE = 100_000;

  /** Reading does not wait for a share that spends more on each: about half a microsecond. */
  private static final long MAX_EFFORT_PER_RECORD = 100;

  /** Nor does it leave threads idle for one that spends more than this. */
  private static final long MAX_LONE_EFFORT_PER_RECORD = 10;

  /** A small run's watch has only one part more. */
  private static final int MOST_HOLDERS_NEEDED = 3;

  /** A share that finds a match for less than this is in a flood. */
  private static final long FLOOD_EFFORT_PER_MATCH = 20_000;

  /** A share that sleeps still gets a turn so often, to keep its cursors in the index's pages. */
  private static final long NAP_NANOS = 250_000_000;

  private final class Turn {
    volatile boolean asleep;
    final WatchChecker share;
    boolean naps;

    /** The share has asked for a turn, which it does when something has come for it. */
    volatile boolean called = true;

    /** The {@link ShardTask#news} at its last turn. */
    long newsSeen;

    long levelAtRecords;
    long levelNanos = nowNanos;
    long effortSinceLevel;
    long matchesSinceLevel;

    /** The share began far behind, and has yet to catch up. */
    boolean late = run.recordsRead() > RECORDS_BEFORE_LATE * run.stride();

    Turn(Scratch scratch, Function<Shard, WatchChecker> maker) {
      share = maker.apply(new Shard(run, scratch, effort, handoffs, this::call, null));
    }

    void call() {
      called = true;
      wake();
    }

    boolean isDue() {
      return called || newsSeen != news;
    }

    void wake() {
      if (!asleep) {
        return;
      }
      synchronized (woken) {
        if (asleep) {
          asleep = false;
          woken.add(this);
        }
      }
    }
  }

  final Pager pager;
  final Effort effort;
  private final RunIndex run;
  private final Recall recall;
  private final Handoffs handoffs;
  private final List<Turn> turns = new ArrayList<>();

  // A turn that is not asleep is in one of these.
  private final Queue<Turn> woken = new ArrayDeque<>();
  private final Queue<Turn> level = new ArrayDeque<>();
  private final Queue<Turn> behind = new ArrayDeque<>();

  /** Rises when the run has changed, or a share has had more to do than one turn. */
  private long news;

  private long runVersion;
  private long outlineVersion;
  private int nextRoused;
  private long rousedNanos;
  private long nowNanos;
  private long turnsTaken;
  private long recordsAtLastStep;
  private long turnEffort;
  private boolean trails;
  private boolean sitsOut;
  private boolean busy;
  private boolean holdsReading;
  private boolean holdsReadingAlone;
  private boolean isRecovering;
  private @Nullable WatchChecker inTurn;

  ShardTask(RunIndex run, Pager pager, ScannedPasts pasts, Recall recall) {
    this.run = run;
    this.recall = recall;
    this.pager = pager;
    turnEffort = run.thresholds().turnEffort();
    effort = new Effort(pager, run.thresholds(), recall);
    handoffs = new Handoffs(run, effort, pasts);
  }

  WatchChecker add(Scratch scratch, Function<Shard, WatchChecker> maker) {
    var turn = new Turn(scratch, maker);
    turns.add(turn);
    (turn.late ? behind : level).add(turn);
    return turn.share;
  }

  void remove(WatchChecker share) {
    Turn removed = turns.stream().filter(turn -> turn.share == share).findAny().orElseThrow();
    removed.asleep = false;
    List.of(turns, woken, level, behind).forEach(each -> each.remove(removed));
    share.close();
  }

  int size() {
    return turns.size();
  }

  /** Call before each step. One that does not lead has turns only in a {@link Trail}'s round. */
  void prepare(long nanos, boolean leads, boolean inRound) {
    nowNanos = nanos;
    trails = !leads;
    sitsOut = trails && !inRound;
  }

  boolean trails() {
    return trails;
  }

  @Override
  public void run() {
    if (sitsOut || givesWay()) {
      busy = true;
      holdsReading = false;
      holdsReadingAlone = false;
      isRecovering = false;
      return;
    }
    int stride = run.stride();
    long newRecords = run.recordsRead() - recordsAtLastStep;
    recordsAtLastStep = run.recordsRead();
    if (newRecords > 0) {
      turnEffort = Math.max(run.thresholds().turnEffort(), TURN_EFFORT_PER_RECORD * newRecords);
    }
    long stop = effort.total() + TURNS_PER_STEP * turnEffort;
    news += runVersion == run.version() ? 0 : 1;
    runVersion = run.version();
    rouse();
    for (Turn turn; (turn = woken.poll()) != null; level.add(turn)) {
      turn.levelAtRecords = recordsAtLastStep - newRecords;
      turn.levelNanos = nowNanos;
    }
    // Those that keep up go first, however many others are costly.
    int left = level.size();
    int leftBehind = behind.size();
    effort.heedRecall(true);
    for (; left > 0 && effort.total() < stop && !givesWay(); left--) {
      take(level.remove());
    }
    // One that was cut short again and again would lose its place in the pages.
    effort.heedRecall(trails);
    for (boolean room = true;
        leftBehind-- > 0 && room && !givesWay();
        room = effort.total() < stop) {
      take(behind.remove());
    }
    effort.heedRecall(true);
    takeFurtherTurns();
    effort.heedRecall(false);
    // The idle turns of many shares may never all fit one step, and are no backlog.
    busy =
        (left > 0 && level.stream().limit(left).anyMatch(Turn::isDue))
            || !behind.isEmpty()
            || !woken.isEmpty();
    if (!busy) {
      handoffs.patience().rest();
    }
    List<Turn> awaited =
        busy && !trails && !run.watermark().hasLate()
            ? Stream.concat(level.stream().limit(left), behind.stream())
                .filter(turn -> isWorthWaitingFor(turn, stride))
                .toList()
            : List.of();
    holdsReading = !awaited.isEmpty();
    holdsReadingAlone =
        awaited.stream().anyMatch(turn -> spendsUnder(MAX_LONE_EFFORT_PER_RECORD, turn));
    isRecovering =
        busy && !trails && !run.watermark().hasLate() && behind.stream().anyMatch(this::isInOutage);
  }

  private boolean givesWay() {
    return trails && recall.hasSounded();
  }

  /** Otherwise such a share would fall behind, and then keep all threads waiting. */
  private void takeFurtherTurns() {
    long stop = effort.total() + FURTHER_TURNS * turnEffort;
    var due = new ArrayDeque<>(behind);
    while (!due.isEmpty() && recall.isAwaited() && effort.total() < stop) {
      Turn turn = due.remove();
      if (canKeepUp(turn) && behind.remove(turn)) {
        long before = effort.total();
        take(turn);
        // One that has spent next to nothing is waiting for something.
        if (IDLE_TURNS_PER_TURN * (effort.total() - before) > run.thresholds().turnEffort()) {
          due.add(turn);
        }
      }
    }
  }

  /** Wakes all shares if the run has changed for all, and otherwise those whose nap is over. */
  private void rouse() {
    long due = Math.min(NAP_NANOS, Math.abs(nowNanos - rousedNanos)) * turns.size() / NAP_NANOS;
    if (outlineVersion != run.outlineVersion() || (run.facts().finished() && !run.hasBacklog())) {
      outlineVersion = run.outlineVersion();
      turns.forEach(Turn::wake);
    }
    for (; due > 0; due--) {
      rousedNanos = nowNanos;
      nextRoused = (nextRoused + 1) % turns.size();
      if (turns.get(nextRoused).naps) {
        turns.get(nextRoused).wake();
      }
    }
  }

  private void take(Turn turn) {
    long before = effort.total();
    long matchesBefore = effort.matches();
    turnsTaken++;
    turn.called = false;
    turn.newsSeen = news;
    inTurn = turn.share;
    boolean more = turn.share.step(nowNanos, turnEffort);
    inTurn = null;
    news += more ? 1 : 0;
    turn.matchesSinceLevel += effort.matches() - matchesBefore;
    turn.effortSinceLevel += effort.total() - before;
    if (!more && turn.share.maySleep()) {
      turn.naps = turn.share.needsTurnsWhileAsleep();
      turn.asleep = true;
    } else {
      (more ? behind : level).add(turn);
    }
    if (!more) {
      turn.levelAtRecords = run.recordsRead();
      turn.levelNanos = nowNanos;
      turn.effortSinceLevel = 0;
      turn.matchesSinceLevel = 0;
      turn.late = false;
    }
  }

  /** A share that falls out of the index's pages gets several times slower. */
  private boolean isWorthWaitingFor(Turn turn, int stride) {
    long records = run.recordsRead() - turn.levelAtRecords;
    return canKeepUp(turn)
        && records + run.passes().recordsAhead() > MAX_RECORDS_BEHIND * stride
        && records < 4 * MAX_RECORDS_BEHIND * stride;
  }

  private boolean isInOutage(Turn turn) {
    return !turn.late && run.recovery().waitsFor(turn.levelNanos);
  }

  /** One that is slow anyway, in a flood, added late, or behind its scout, must hold up nobody. */
  private boolean canKeepUp(Turn turn) {
    return !turn.late
        && !turn.share.hasScout()
        && turn.matchesSinceLevel * FLOOD_EFFORT_PER_MATCH <= turn.effortSinceLevel
        && spendsUnder(MAX_EFFORT_PER_RECORD, turn);
  }

  private boolean spendsUnder(long effortPerRecord, Turn turn) {
    return turn.effortSinceLevel < effortPerRecord * (run.recordsRead() - turn.levelAtRecords);
  }

  /** Whether the turn of one of these ended by throwing. */
  boolean failedIn(List<WatchChecker> shares) {
    return inTurn != null && shares.contains(inTurn);
  }

  long turnsTaken() {
    return turnsTaken;
  }

  /** Whether reading waits for one of its shares to get through an outage. */
  boolean isRecovering() {
    return isRecovering;
  }

  /** Whether a share has more to do at once. */
  boolean isBusy() {
    return busy;
  }

  /**
   * Whether the next step should read nothing new. Where the shards that ask for that would leave
   * most threads idle, costly ones fall behind instead.
   */
  static boolean holdReading(List<ShardTask> shards, int parallelism) {
    int enough = Math.min(MOST_HOLDERS_NEEDED, 1 + parallelism / 4);
    return shards.stream().anyMatch(shard -> shard.holdsReadingAlone || shard.isRecovering)
        || shards.stream().filter(shard -> shard.holdsReading).count() >= enough;
  }
}
