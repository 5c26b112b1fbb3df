package io.cutwatch.checker.index;

import io.cutwatch.checker.scratch.Loader;
import io.cutwatch.checker.scratch.Saver;
import io.cutwatch.history.HistoryFormat;
import java.util.List;

/** The rare events of one history: restarts, gaps and doubts, each by its time. */
public final class Breaks {
  public static final long NEVER = Long.MAX_VALUE;

  private static final int RESUME_IN_PART = -1;
  private static final int UNBORN_RESTART = -2;

  /** The events that end every interval: time, and GAP, RESUME, RESTART or one of the two above. */
  private Marks splits;

  /** The stretches with no records: the GAP's time, and the last time that is missing. */
  private Marks holes;

  /** For each hole, its time and its GAP's argument. */
  private Marks causes;

  /** For each hole: the GAP's time, and the first time at which it may hide a doubt. */
  private Marks soundBefore;

  /** The doubts: time and wall time. */
  private Marks doubts;

  /** The restarts of a process that was found dead after it was last seen: time, and when found. */
  private Marks deaths;

  /** The restarts: time, and nothing more. */
  private Marks restarts;

  private long taintedAfter = NEVER;
  private long firstHole = NEVER;
  private boolean forked;
  private long unbornRestarts;

  Breaks(Marks none) {
    splits = none;
    holes = none;
    causes = none;
    soundBefore = none;
    doubts = none;
    deaths = none;
    restarts = none;
  }

  void markForked() {
    forked = true;
  }

  /** Whether it is a forked child's history, which has no interval before its first split. */
  public boolean isForked() {
    return forked;
  }

  void split(long time, int type, long argument) {
    boolean inPart = type == HistoryFormat.RESUME && argument == HistoryFormat.RESUME_KEYS_MISSING;
    boolean unborn = type == HistoryFormat.RESTART && argument == HistoryFormat.RESTART_UNBORN;
    unbornRestarts += unborn ? 1 : 0;
    splits = splits.plus(time, inPart ? RESUME_IN_PART : unborn ? UNBORN_RESTART : type);
    if (type == HistoryFormat.GAP) {
      addHole(time, argument);
    }
  }

  /** One that stands for no receive hides just what the hole before it does. */
  private void addHole(long time, long cause) {
    long previous = holeCount() - 1;
    if (cause == HistoryFormat.GAP_AT_END) {
      holes = holes.plus(time, previous < 0 ? 0 : holes.value(previous));
      soundBefore = soundBefore.plus(time, previous < 0 ? 0 : soundBefore.value(previous));
    } else {
      holes = holes.plus(time, NEVER);
      soundBefore = soundBefore.plus(time, 0);
    }
    causes = causes.plus(time, cause);
    firstHole = Math.min(firstHole, time);
  }

  /** A SKIP that follows no GAP, as in a base's prelude, loses nothing. */
  void skippedTo(long time, long firstDoubt) {
    if (firstHole != NEVER && holes.value(holeCount() - 1) == NEVER) {
      holes.setLastValue(time);
      soundBefore.setLastValue(firstDoubt);
    }
  }

  void restarted(long time) {
    restarts = restarts.plus(time, 0);
  }

  /** The time of the first restart after this time. */
  public long nextRestart(long time) {
    long count = restarts.countBy(time);
    return count == restarts.size() ? NEVER : restarts.time(count);
  }

  void died(long restartTime, long deadByWall) {
    deaths = deaths.plus(restartTime, deadByWall);
  }

  /** What {@link #died} was told for this time, or {@code NO_WALL}. */
  long deadBy(long time) {
    long count = deaths.countBy(time);
    return count > 0 && deaths.time(count - 1) == time
        ? deaths.value(count - 1)
        : HistoryFormat.NO_WALL;
  }

  void doubted(long time, long wall) {
    doubts = doubts.plus(time, wall);
    taint(time - 1);
  }

  void taint(long afterTime) {
    taintedAfter = Math.min(taintedAfter, afterTime);
  }

  /** Whether a doubt, on any process, is in the past of this time. */
  public boolean isTainted(long time) {
    return time > taintedAfter;
  }

  /** The latest time, up to this one, that is known to be untainted. */
  public long lastUntainted(long time) {
    long last = Math.min(time, taintedAfter);
    // A taint that came during a gap is recorded only after it.
    boolean inHole = last > 0 && lastMissing(last) == last;
    return inHole ? holeStart(holes.countBy(last - 1) - 1) : last;
  }

  /**
   * The time of the last doubt at or before this time, or 0. Of a history's trimmed doubts, only
   * the last is sure to be known.
   */
  public long lastDoubt(long time) {
    long count = time > taintedAfter ? doubts.countBy(time) : 0;
    return count <= doubts.freed() ? 0 : doubts.time(count - 1);
  }

  /** For a time that {@link #lastDoubt} gave. */
  public long doubtWall(long time) {
    return doubts.value(doubts.countBy(time) - 1);
  }

  void freeDoubtsBefore(long time) {
    doubts.freeFirst(doubts.countBy(time) - 1);
  }

  /** Whether the event is a GAP that may stand for changes which were made before its wall time. */
  public boolean isBelated(long time) {
    long count = time < firstHole ? 0 : causes.countBy(time);
    return count > 0
        && causes.time(count - 1) == time
        && causes.value(count - 1) != HistoryFormat.GAP_NO_SPACE;
  }

  /** The latest time, up to this one, at which a record may be missing; 0 if there is none. */
  public long lastMissing(long time) {
    if (time <= firstHole) {
      return 0;
    }
    return Math.min(time, holes.value(holes.countBy(time - 1) - 1));
  }

  /**
   * As {@link #lastMissing}, of the records that may be, or may follow, a doubt that was dropped.
   */
  public long lastMissingDoubt(long time) {
    for (long hole = time <= firstHole ? -1 : holes.countBy(time - 1) - 1; hole >= 0; hole--) {
      long last = Math.min(time, holes.value(hole));
      if (last >= soundBefore.value(hole)) {
        return last;
      }
    }
    return 0;
  }

  /** The time of the first GAP. */
  public long firstHole() {
    return firstHole;
  }

  /** The time of the last GAP at or before this time, or 0. */
  public long lastHole(long time) {
    return time < firstHole ? 0 : holes.time(holes.countBy(time) - 1);
  }

  public long nextHole(long time) {
    long count = holes.countBy(time);
    return count == holes.size() ? NEVER : holes.time(count);
  }

  public long holeCount() {
    return holes.size();
  }

  public long holeStart(long index) {
    return holes.time(index);
  }

  public long holeCause(long index) {
    return causes.value(index);
  }

  /** The time of the last split at or before this time, or 0. */
  public long lastSplit(long time) {
    long count = splits.countBy(time);
    return count == 0 ? 0 : splits.time(count - 1);
  }

  public long nextSplit(long time) {
    long count = splits.countBy(time);
    return count == splits.size() ? NEVER : splits.time(count);
  }

  /** Whether the flags are unknown just after this time, or the process is unborn or gone. */
  public boolean isInGap(long time) {
    return lastSplitIs(HistoryFormat.GAP, time) || isUnborn(time);
  }

  /** Whether, just after this time, the process has yet to accept what it inherits. */
  public boolean isUnborn(long time) {
    return lastSplitIs(UNBORN_RESTART, time) || (forked && lastSplit(time) == 0);
  }

  /** Whether, just after this time, a key that seems false may be true. */
  public boolean lacksKeys(long time) {
    return lastSplitIs(RESUME_IN_PART, time);
  }

  /** Whether every flag and key is as it seems, just after this time. */
  public boolean knowsAllFlags(long time) {
    return !isInGap(time) && !isUnborn(time) && !lacksKeys(time);
  }

  public boolean isRestart(long time) {
    return lastSplit(time) == time
        && (lastSplitIs(HistoryFormat.RESTART, time) || lastSplitIs(UNBORN_RESTART, time));
  }

  private boolean lastSplitIs(int type, long time) {
    long count = splits.countBy(time);
    return count > 0 && splits.value(count - 1) == type;
  }

  /**
   * How often the flags have come to be known: at the start, and at each split that leaves them so.
   */
  public long freshStarts() {
    return splits.size() - holes.size() - unbornRestarts + (forked ? 0 : 1);
  }

  void save(Saver out) {
    List.of(splits, holes, causes, doubts, deaths, restarts, soundBefore)
        .forEach(marks -> marks.save(out));
    out.put(taintedAfter).put(firstHole).put(forked).put(unbornRestarts);
  }

  void load(Loader in) {
    splits = splits.plusSaved(in);
    holes = holes.plusSaved(in);
    causes = causes.plusSaved(in);
    doubts = doubts.plusSaved(in);
    deaths = deaths.plusSaved(in);
    restarts = restarts.plusSaved(in);
    soundBefore = soundBefore.plusSaved(in);
    taintedAfter = in.nextLong();
    firstHole = in.nextLong();
    forked = in.nextBoolean();
    unbornRestarts = in.nextLong();
  }
}
