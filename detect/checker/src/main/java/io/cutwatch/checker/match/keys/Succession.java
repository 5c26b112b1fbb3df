package io.cutwatch.checker.match.keys;

import static io.cutwatch.checker.scratch.Scratch.NULL;

import io.cutwatch.checker.index.Effort;
import io.cutwatch.checker.index.PackedPoint;
import io.cutwatch.checker.match.elimination.Shard;
import io.cutwatch.checker.scratch.Scratch;
import java.util.Arrays;
import java.util.function.IntPredicate;
import java.util.function.LongConsumer;
import java.util.function.LongPredicate;
import org.agrona.collections.LongArrayList;

/**
 * Spares a newcomer from comparing itself with every earlier holder of a key.
 *
 * <p>Each group has a <em>barrier</em>, mostly the start or end of one of its intervals, and a list
 * of <em>active</em> tracks. Every other track went down before the barrier. So a newcomer that
 * follows the barrier can overlap only the active ones: just one, while holders take turns. A track
 * may instead have expired: see {@link Deadlines}.
 *
 * <p>A newcomer that has not heard of the barrier must visit every track. So where that happens,
 * the barrier <em>lags</em>: it leaves the tracks that went down last active, twice as many each
 * time.
 */
public final class Succession {
  /** A {@link PackedPoint} word. */
  private static final int BARRIER = 0;

  /** How many tracks it lags by, times 2^32, and for how many rises that has been enough. */
  private static final int LAG = 1;

  private static final int FIRST_ACTIVE = 2;

  /** Why a new barrier is worth making, or 0. */
  private static final int STALE = 3;

  private static final int VISITED_IN_VAIN = 1;
  private static final int MISSED = 2;

  /** The latest of the tracks that went down before the barrier, or still 0 if none did. */
  private static final int BARRIER_DEADLINE = 4;

  private static final int MAX_ASKED = 4;

  /** A lag is halved after so many rises for each holder, which pay for the next miss. */
  private static final int RISES_TO_HALVE_LAG = 8;

  /** Ends the active list. A track's link is NULL when it is not on the list. */
  private static final long END = -1;

  private final Scratch scratch;
  private final Effort effort;
  private final Groups groups;
  private final Tracks tracks;
  private final Deadlines deadlines;
  private final Newcomer newcomer;
  private final int crowd;
  private final LongArrayList ends = new LongArrayList();

  Succession(Shard shard, Groups groups, Tracks tracks, Deadlines deadlines, Newcomer newcomer) {
    crowd = shard.run().thresholds().shortcuts().crowd();
    this.deadlines = deadlines;
    scratch = shard.scratch();
    effort = shard.effort();
    this.groups = groups;
    this.tracks = tracks;
    this.newcomer = newcomer;
  }

  /** Call when the track gets another interval. */
  void admit(long track) {
    activate(tracks.group(track), track);
  }

  public void visitedInVain(long track) {
    markStale(tracks.group(track), VISITED_IN_VAIN);
  }

  /** For a visitor that does not ask whether the active tracks overlap it. */
  void markIfCrowded(long group) {
    long active = scratch.get(word(group, FIRST_ACTIVE));
    for (long left = crowd + 2L * lag(group); left > 0 && active != END; left--) {
      active = scratch.get(active + Tracks.SUCCESSION);
    }
    if (active != END) {
      markStale(group, VISITED_IN_VAIN);
    }
  }

  private void markStale(long group, int reason) {
    scratch.set(word(group, STALE), scratch.get(word(group, STALE)) | reason);
  }

  /** Moves the barrier up to the newcomer, the rise of this track, if that may save work. */
  public void advance(long track) {
    long group = tracks.group(track);
    long stale = scratch.get(word(group, STALE));
    if (stale == 0 || groups.counted(group) != NULL) {
      return;
    }
    boolean missed = (stale & MISSED) != 0 || !followsBarrier(group);
    if (missed) {
      groups.forEachTrack(group, any -> true, holder -> activate(group, holder));
      scratch.set(word(group, BARRIER_DEADLINE), 0);
      deadlines.revive(group);
    }
    int lag = reviewLag(group, missed);
    ends.clear();
    if (needsBarrier(group)) {
      ends.addLong(scratch.get(word(group, BARRIER)));
    }
    long before = lag == 0 ? Long.MAX_VALUE : firstToStay(group, lag);
    removeActive(group, each -> tracks.lastTime(each) < before && deactivate(group, each));
    scratch.set(
        word(group, BARRIER),
        lag == 0 || ends.isEmpty() ? lastOf(track) : newcomer.causeAfter(ends));
    scratch.set(word(group, STALE), 0);
  }

  private int lag(long group) {
    return (int) (scratch.get(word(group, LAG)) >>> Integer.SIZE);
  }

  private int reviewLag(long group, boolean missed) {
    long holders = groups.holders(group);
    long word = scratch.get(word(group, LAG)) + 1;
    if (missed && holders > crowd) {
      word = Math.min(holders, Math.max(1, 2L * lag(group))) << Integer.SIZE;
    } else if ((int) word > RISES_TO_HALVE_LAG * holders) {
      word = (long) (lag(group) / 2) << Integer.SIZE;
    }
    scratch.set(word(group, LAG), word);
    return lag(group);
  }

  /** The earliest time among so many active tracks that changed last; 0 if few would go. */
  private long firstToStay(long group, int lag) {
    var times = new LongArrayList();
    long active = scratch.get(word(group, FIRST_ACTIVE));
    for (; active != END; active = scratch.get(active + Tracks.SUCCESSION)) {
      times.addLong(tracks.lastTime(active));
    }
    if (times.size() <= lag + 1 + lag / 2) {
      return 0;
    }
    long[] sorted = times.toLongArray();
    Arrays.sort(sorted);
    return sorted[sorted.length - 1 - lag];
  }

  private long lastOf(long track) {
    return PackedPoint.of(tracks.timeline(track).number(), tracks.lastTime(track));
  }

  private boolean needsBarrier(long group) {
    return scratch.get(word(group, BARRIER_DEADLINE)) != 0;
  }

  /** Returns true if the track expires, or went down before the newcomer. */
  private boolean deactivate(long group, long track) {
    if (expire(group, track)) {
      return true;
    }
    boolean before = isFollowed(track);
    if (before) {
      deadlines.raise(word(group, BARRIER_DEADLINE), tracks.deadline(track));
      ends.addLong(lastOf(track));
    }
    return before;
  }

  private void removeActive(long group, LongPredicate goes) {
    long link = word(group, FIRST_ACTIVE);
    for (long active = scratch.get(link); active != END; active = scratch.get(link)) {
      if (goes.test(active)) {
        scratch.set(link, scratch.get(active + Tracks.SUCCESSION));
        scratch.set(active + Tracks.SUCCESSION, NULL);
      } else {
        link = active + Tracks.SUCCESSION;
      }
    }
  }

  /** Whether the newcomer is too late for every holder. Only a patient one asks more than a few. */
  boolean followsAll(long group, boolean isPatient) {
    if (groups.holders(group) == 0) {
      return true;
    }
    long first = scratch.get(word(group, FIRST_ACTIVE));
    int count = 0;
    for (long active = first; active != END; active = scratch.get(active + Tracks.SUCCESSION)) {
      if ((++count > MAX_ASKED && !isPatient) || (tracks.isUp(active) && !expire(group, active))) {
        return false;
      }
    }
    if (count > MAX_ASKED) {
      effort.spend(count);
      markStale(group, VISITED_IN_VAIN);
    }
    for (long active = first; active != END; active = scratch.get(active + Tracks.SUCCESSION)) {
      if (!expire(group, active) && !isFollowed(active)) {
        return false;
      }
    }
    return followsBarrier(group);
  }

  /** If so, each turn's track must be admitted, and none left as the only one. */
  boolean lags(long group) {
    return groups.holders(group) > 0 && lag(group) > 0;
  }

  /**
   * Makes the end of a turn the barrier: every other holder of its key went down before it. A rise
   * that overlaps the next turn still follows that end, so it need not visit every holder.
   */
  void leaveOnly(long track, long end) {
    long group = tracks.group(track);
    if (scratch.get(word(group, FIRST_ACTIVE)) != NULL) {
      removeActive(group, any -> true);
    }
    activate(group, track);
    scratch.set(word(group, BARRIER), PackedPoint.of(tracks.timeline(track).number(), end));
    deadlines.raise(word(group, BARRIER_DEADLINE), tracks.deadline(track));
    scratch.set(word(group, STALE), 0);
  }

  /** Some of the group's tracks have moved to a new group, which keeps the barrier if it can. */
  void moved(long group, long to) {
    groups.forEachTrack(
        to,
        any -> true,
        track -> {
          if (scratch.get(sameHolder(track, group) + Tracks.SUCCESSION) != NULL) {
            activate(to, track);
          }
        });
    scratch.set(word(to, LAG), scratch.get(word(group, LAG)));
    if (holderOfBarrier(group, to) == NULL || scratch.get(word(to, FIRST_ACTIVE)) == NULL) {
      groups.forEachTrack(to, any -> true, track -> activate(to, track));
      markStale(to, VISITED_IN_VAIN);
      return;
    }
    for (int offset : new int[] {BARRIER, STALE, BARRIER_DEADLINE}) {
      scratch.set(word(to, offset), scratch.get(word(group, offset)));
    }
  }

  /** The track that the process of a group's barrier has in that group or another, or NULL. */
  private long holderOfBarrier(long group, long in) {
    long barrier = scratch.get(word(group, BARRIER));
    return barrier == 0 ? NULL : groups.track(in, PackedPoint.timeline(barrier));
  }

  private long sameHolder(long track, long otherGroup) {
    return groups.track(otherGroup, tracks.timeline(track).number());
  }

  /** Visits at least the group's tracks that may overlap the newcomer, on the wanted timelines. */
  void forEachRival(long group, IntPredicate wanted, LongConsumer action) {
    // If the barrier's holder needs no visit, it overlaps all the time, and asking would be slow.
    long barrier = scratch.get(word(group, BARRIER));
    boolean useless = barrier != 0 && !lags(group) && !wanted.test(PackedPoint.timeline(barrier));
    if (useless || !followsBarrier(group)) {
      markStale(group, !useless && groups.holders(group) > crowd ? MISSED : 0);
      effort.spend(groups.holders(group));
      groups.forEachTrack(group, wanted, action);
      return;
    }
    long active = scratch.get(word(group, FIRST_ACTIVE));
    for (; active != END; active = scratch.get(active + Tracks.SUCCESSION)) {
      effort.spend(1);
      if (wanted.test(tracks.timeline(active).number())) {
        action.accept(active);
      }
    }
  }

  private boolean expire(long group, long track) {
    return deadlines.expire(group, newcomer.deadlineOf(track));
  }

  private boolean isFollowed(long track) {
    return !tracks.isUp(track) && newcomer.follows(tracks.timeline(track), tracks.lastTime(track));
  }

  private boolean followsBarrier(long group) {
    if (!deadlines.arePassed(group)) {
      return false;
    }
    if (!needsBarrier(group)) {
      return true;
    }
    if (deadlines.expire(group, deadlines.get(word(group, BARRIER_DEADLINE)))) {
      scratch.set(word(group, BARRIER_DEADLINE), 0);
      return true;
    }
    long barrier = scratch.get(word(group, BARRIER));
    long track = lags(group) ? NULL : holderOfBarrier(group, group);
    // The track's end comes first: that question is needed anyway, and a yes settles both.
    return (track != NULL && lastOf(track) > barrier && newcomer.follows(lastOf(track)))
        || newcomer.follows(barrier);
  }

  private long word(long group, int offset) {
    return groups.succession(group) + offset;
  }

  private void activate(long group, long track) {
    if (scratch.get(track + Tracks.SUCCESSION) == NULL) {
      long first = scratch.get(word(group, FIRST_ACTIVE));
      scratch.set(track + Tracks.SUCCESSION, first == NULL ? END : first);
      scratch.set(word(group, FIRST_ACTIVE), track);
    }
  }
}
