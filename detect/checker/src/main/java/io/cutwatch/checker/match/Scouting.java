package io.cutwatch.checker.match;

import io.cutwatch.checker.base.Base;
import io.cutwatch.checker.causality.Absentees;
import io.cutwatch.checker.index.Watermark;
import io.cutwatch.checker.match.elimination.Shard;
import io.cutwatch.checker.scratch.Loader;
import io.cutwatch.checker.scratch.Saver;
import io.cutwatch.checker.scratch.Scratch;
import org.jspecify.annotations.Nullable;

/**
 * Keeps a watch on time while late history holds it. The watch itself waits, and later takes every
 * change once and in order. Meanwhile a <em>scout</em>, a copy of it, goes on without the late
 * histories and reports the matches that they cannot affect. It is dropped once the watch is level.
 */
final class Scouting {
  private record Scout(Matchers matchers, Absentees absentees, Renewal renewal) {}

  /** Longer than a burst keeps a scout behind. */
  private static final long LOST_NANOS = 3_000_000_000L;

  private final Shard shard;
  private final Matchers watch;
  private @Nullable Scout scout;
  private long recordsWhenLevel;
  private long scoutLevelNanos;
  private boolean isFresh;

  Scouting(Matchers watch) {
    this.watch = watch;
    shard = watch.context.shard();
  }

  /** Call after the watch's own turn. Returns whether the scout has more to do at once. */
  boolean step(boolean working, long nowNanos, long allowedEffort) {
    if (scout != null) {
      scout.absentees.review();
      scoutLevelNanos = isFresh ? nowNanos : scoutLevelNanos;
      isFresh = false;
    }
    Watermark watermark = shard.run().watermark();
    boolean held = watermark.hasLate() && watch.areHeld();
    if (scout != null
        && (held ? mustGiveWay(scout, nowNanos) : isSpent(scout, working, nowNanos))) {
      recall();
    }
    if (!held && !working) {
      recordsWhenLevel = shard.run().recordsRead();
    }
    if (scout == null && held) {
      var state = new Saver();
      watch.save(state);
      var absentees = new Absentees(shard.run(), shard.handoffs(), shard.effort());
      absentees.review();
      send(shard.scratch().fork(), absentees, new Loader(state.finish()));
    }
    if (scout == null) {
      return false;
    }
    // It would take those others' changes out of order, at many times the cost.
    boolean rests =
        scout.absentees.crowdOthersOut() || (isLost(scout, nowNanos) && shard.run().hasBacklog());
    boolean busy = !rests && takeTurn(scout.matchers, nowNanos, allowedEffort);
    if (!busy) {
      scout.renewal.scoutIsLevel();
    }
    if (!busy && !rests) {
      scoutLevelNanos = nowNanos;
    }
    return busy;
  }

  private boolean isSpent(Scout old, boolean watchIsWorking, long nowNanos) {
    return !old.absentees.areStillAway()
        && (!watchIsWorking || isLost(old, nowNanos) || shard.run().recovery().isStrained());
  }

  /** It keeps nothing on time, and takes the cores that would end the outage. */
  private boolean isLost(Scout old, long nowNanos) {
    return old.absentees.haveChanged() && nowNanos - scoutLevelNanos > LOST_NANOS;
  }

  private static boolean takeTurn(Matchers scout, long nowNanos, long allowedEffort) {
    if (scout.context.hasEnded()) {
      scout.restartWoken();
    }
    scout.beginTurn();
    return scout.step(nowNanos, allowedEffort);
  }

  /** What has come since it set out may be in a match, or prove one that it passed over. */
  private boolean mustGiveWay(Scout old, long nowNanos) {
    // Copying the watch costs about an event for each history.
    int histories = shard.run().all().size();
    return old.absentees.haveChanged()
        && old.renewal.isDue(old.absentees, () -> histories + watch.eventsBehind(), nowNanos);
  }

  private void send(Scratch scratch, Absentees absentees, Loader state) {
    var own =
        new Shard(shard.run(), scratch, shard.effort(), shard.handoffs(), shard.wake(), absentees);
    scout = new Scout(watch.blankScout(own), absentees, new Renewal(shard.run(), recordsWhenLevel));
    scout.matchers.load(state);
    isFresh = true;
  }

  boolean hasScout() {
    return scout != null;
  }

  /** Whether a scout has reported every match that the history read so far proves. */
  boolean isSettled() {
    return scout != null
        && scout.matchers.haveSeenAll()
        && scout.matchers.haveMatchedLatecomers()
        && scout.matchers.areSettled()
        && !scout.absentees.haveChanged();
  }

  void recall() {
    if (scout != null) {
      scout.matchers.close();
    }
    scout = null;
  }

  private void recallIfTrimmed() {
    if (scout != null && !scout.matchers.havePassed(shard.run().base(), false)) {
      recall();
    }
  }

  void rebase(Base base) {
    recallIfTrimmed();
    if (scout != null) {
      scout.matchers.rebase(base);
    }
  }

  void save(Saver out) {
    out.put(scout != null);
    if (scout != null) {
      scout.absentees.save(out);
      scout.matchers.save(out);
    }
  }

  void load(Loader in) {
    if (in.nextBoolean()) {
      var absentees = new Absentees(shard.run(), shard.handoffs(), shard.effort());
      absentees.load(in);
      send(shard.scratch().restoredFork().orElseThrow(), absentees, in);
      recallIfTrimmed();
    } else {
      shard.scratch().restoredFork().ifPresent(Scratch::close);
    }
  }
}
