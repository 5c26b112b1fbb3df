package io.cutwatch.checker.index;

import io.cutwatch.checker.scratch.Lists;
import io.cutwatch.checker.scratch.Loader;
import io.cutwatch.checker.scratch.Saver;
import io.cutwatch.checker.scratch.Scratch;
import io.cutwatch.checker.scratch.Scratch.Arena;
import io.cutwatch.probe.internal.HistoryFormat;

/** The rare events of one history: restarts, gaps and damaged stamps, each by its time. */
public final class Breaks {
  public static final long NEVER = Long.MAX_VALUE;

  private final Scratch scratch;
  private final Lists pairs;

  /** The events that end every interval: time, and GAP, RESUME or RESTART. */
  private long splits;

  /** The stretches with no records: the GAP's time, and the last time that is missing. */
  private long holes;

  /** The damaged stamps: time and wall time. */
  private long damages;

  /** The restarts of a process that was found dead after it was last seen: time, and when found. */
  private long deaths;

  private long lastDeath;
  private long taintedAfter = NEVER;
  private long firstHole = NEVER;

  Breaks(Scratch scratch) {
    this.scratch = scratch;
    pairs = new Lists(scratch, Arena.INDEX, 2);
    splits = pairs.create();
    holes = pairs.create();
    damages = pairs.create();
    deaths = pairs.create();
  }

  void split(long time, int type) {
    scratch.set(pairs.append(splits, time) + 1, type);
    if (type == HistoryFormat.GAP) {
      scratch.set(pairs.append(holes, time) + 1, NEVER);
      firstHole = Math.min(firstHole, time);
    }
  }

  /** A SKIP that follows no GAP, as in a base's prelude, loses nothing. */
  void skippedTo(long time) {
    if (firstHole != NEVER && pairs.get(holes, holeCount() - 1, 1) == NEVER) {
      scratch.set(pairs.entry(holes, holeCount() - 1) + 1, time);
    }
  }

  void died(long restartTime, long deadByWall) {
    scratch.set(pairs.append(deaths, restartTime) + 1, deadByWall);
    lastDeath = restartTime;
  }

  /** What {@link #died} was told for this time, or {@code NO_WALL}. */
  long deadBy(long time) {
    long count = time > lastDeath ? 0 : pairs.countAtMost(deaths, 0, time);
    return count > 0 && pairs.get(deaths, count - 1, 0) == time
        ? pairs.get(deaths, count - 1, 1)
        : HistoryFormat.NO_WALL;
  }

  void damaged(long time, long wall) {
    scratch.set(pairs.append(damages, time) + 1, wall);
    taint(time - 1);
  }

  void taint(long afterTime) {
    taintedAfter = Math.min(taintedAfter, afterTime);
  }

  /** Whether a damaged stamp, on any process, is in the past of this time. */
  public boolean isTainted(long time) {
    return time > taintedAfter;
  }

  /** The latest time, up to this one, that is known to be untainted. */
  public long lastUntainted(long time) {
    long last = Math.min(time, taintedAfter);
    // A taint that came during a gap is recorded only after it.
    boolean inHole = last > 0 && lastMissing(last) == last;
    return inHole ? holeStart(pairs.countAtMost(holes, 0, last - 1) - 1) : last;
  }

  /** The time of the last damaged stamp at or before this time, or 0. */
  public long lastDamage(long time) {
    long count = pairs.countAtMost(damages, 0, time);
    return count == 0 ? 0 : pairs.get(damages, count - 1, 0);
  }

  public long damageCount() {
    return pairs.size(damages);
  }

  public long damageWall(long index) {
    return pairs.get(damages, index, 1);
  }

  /** The latest time, up to this one, at which a record may be missing; 0 if there is none. */
  public long lastMissing(long time) {
    if (time <= firstHole) {
      return 0;
    }
    return Math.min(time, pairs.get(holes, pairs.countAtMost(holes, 0, time - 1) - 1, 1));
  }

  /** The time of the first GAP. */
  public long firstHole() {
    return firstHole;
  }

  public long holeCount() {
    return pairs.size(holes);
  }

  public long holeStart(long index) {
    return pairs.get(holes, index, 0);
  }

  /** The time of the last split at or before this time, or 0. */
  public long lastSplit(long time) {
    long count = pairs.countAtMost(splits, 0, time);
    return count == 0 ? 0 : pairs.get(splits, count - 1, 0);
  }

  public long nextSplit(long time) {
    long count = pairs.countAtMost(splits, 0, time);
    return count == pairs.size(splits) ? NEVER : pairs.get(splits, count, 0);
  }

  /** Whether the flags are unknown just after this time. */
  public boolean isInGap(long time) {
    return lastSplitIs(HistoryFormat.GAP, time);
  }

  public boolean isRestart(long time) {
    return lastSplit(time) == time && lastSplitIs(HistoryFormat.RESTART, time);
  }

  private boolean lastSplitIs(int type, long time) {
    long count = pairs.countAtMost(splits, 0, time);
    return count > 0 && pairs.get(splits, count - 1, 1) == type;
  }

  public long splitCount() {
    return pairs.size(splits);
  }

  void save(Saver out) {
    out.put(splits).put(holes).put(damages).put(taintedAfter).put(firstHole);
    out.put(deaths).put(lastDeath);
  }

  void load(Loader in) {
    splits = in.nextLong();
    holes = in.nextLong();
    damages = in.nextLong();
    taintedAfter = in.nextLong();
    firstHole = in.nextLong();
    deaths = in.nextLong();
    lastDeath = in.nextLong();
  }
}
