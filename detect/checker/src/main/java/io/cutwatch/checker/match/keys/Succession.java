package io.cutwatch.checker.match.keys;

import static io.cutwatch.checker.scratch.Scratch.NULL;

import io.cutwatch.checker.index.Timeline;
import io.cutwatch.checker.scratch.Scratch;
import java.util.function.IntPredicate;
import java.util.function.LongConsumer;
import java.util.function.LongPredicate;

/**
 * Spares a newcomer from comparing itself with every earlier holder of a key.
 *
 * <p>Each group has a <em>barrier</em>, the start or end of one of its intervals, and a list of
 * <em>active</em> tracks. Every other track went down before the barrier. So a newcomer that
 * follows the barrier can overlap only the active ones: just one, while holders take turns. A track
 * may instead have expired: see {@link Deadlines}.
 */
public final class Succession {
  private static final int BARRIER_TRACK = 0;
  private static final int BARRIER_TIME = 1;
  private static final int FIRST_ACTIVE = 2;

  /** Not 0 once a newcomer has visited a track in vain, so that a new barrier is worth making. */
  private static final int STALE = 3;

  /** The latest of the tracks that went down before the barrier, or still 0 if none did. */
  private static final int BARRIER_DEADLINE = 4;

  private static final int MAX_ASKED = 4;

  /** Ends the active list. A track's link is NULL when it is not on the list. */
  private static final long END = -1;

  private final Scratch scratch;
  private final Groups groups;
  private final Tracks tracks;
  private final Deadlines deadlines;
  private final Newcomer newcomer;

  Succession(
      Scratch scratch, Groups groups, Tracks tracks, Deadlines deadlines, Newcomer newcomer) {
    this.deadlines = deadlines;
    this.scratch = scratch;
    this.groups = groups;
    this.tracks = tracks;
    this.newcomer = newcomer;
  }

  /** Call when the track gets another interval. */
  void admit(long track) {
    activate(tracks.group(track), track);
  }

  public void visitedInVain(long track) {
    scratch.set(word(tracks.group(track), STALE), 1);
  }

  /** Makes the newcomer, which is the rise of this track, the barrier, if that may save work. */
  public void advance(long track) {
    long group = tracks.group(track);
    if (scratch.get(word(group, STALE)) == 0 || hasLog(group)) {
      return;
    }
    dropBarrierUnlessFollowed(group);
    deactivate(group);
    scratch.set(word(group, BARRIER_TRACK), track);
    scratch.set(word(group, BARRIER_TIME), tracks.lastTime(track));

    scratch.set(word(group, STALE), 0);
  }

  private void dropBarrierUnlessFollowed(long group) {
    if (!followsBarrier(group)) {
      groups.forEachTrack(group, any -> true, holder -> activate(group, holder));
      scratch.set(word(group, BARRIER_DEADLINE), 0);
      deadlines.revive(group);
    }
  }

  private boolean hasLog(long group) {
    return groups.record(group, Groups.HOLD_LOG) != NULL;
  }

  private boolean needsBarrier(long group) {
    return scratch.get(word(group, BARRIER_DEADLINE)) != 0;
  }

  /** Takes each track off the active list that expires, or went down before the newcomer. */
  private void deactivate(long group) {
    removeActive(
        group,
        track -> {
          if (expire(group, track)) {
            return true;
          }
          boolean before = isFollowed(track);
          if (before) {
            deadlines.raise(word(group, BARRIER_DEADLINE), tracks.deadline(track));
          }
          return before;
        });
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

  /** Whether a few questions show that the newcomer is too late for every holder. */
  boolean followsAll(long group) {
    if (groups.holders(group) == 0) {
      return true;
    }
    long first = scratch.get(word(group, FIRST_ACTIVE));
    int count = 0;
    for (long active = first; active != END; active = scratch.get(active + Tracks.SUCCESSION)) {
      if (++count > MAX_ASKED || (tracks.isUp(active) && !expire(group, active))) {
        return false;
      }
    }
    for (long active = first; active != END; active = scratch.get(active + Tracks.SUCCESSION)) {
      if (!expire(group, active) && !isFollowed(active)) {
        return false;
      }
    }
    return followsBarrier(group);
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
    scratch.set(word(group, BARRIER_TRACK), track);
    scratch.set(word(group, BARRIER_TIME), end);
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
    long barrier = scratch.get(word(group, BARRIER_TRACK));
    barrier = barrier == NULL ? NULL : sameHolder(barrier, to);
    if (barrier == NULL || scratch.get(word(to, FIRST_ACTIVE)) == NULL) {
      groups.forEachTrack(to, any -> true, track -> activate(to, track));
      scratch.set(word(to, STALE), 1);
      return;
    }
    scratch.set(word(to, BARRIER_TRACK), barrier);
    for (int offset : new int[] {BARRIER_TIME, STALE, BARRIER_DEADLINE}) {
      scratch.set(word(to, offset), scratch.get(word(group, offset)));
    }
  }

  private long sameHolder(long track, long otherGroup) {
    return groups.track(otherGroup, tracks.timeline(track).number());
  }

  /** Visits at least the group's tracks that may overlap the newcomer, on the wanted timelines. */
  void forEachRival(long group, IntPredicate wanted, LongConsumer action) {
    // If the barrier's holder needs no visit, it overlaps all the time, and asking would be slow.
    long barrier = scratch.get(word(group, BARRIER_TRACK));
    boolean useless = barrier != NULL && !wanted.test(tracks.timeline(barrier).number());
    if (useless || !followsBarrier(group)) {
      groups.forEachTrack(group, wanted, action);
      return;
    }
    long active = scratch.get(word(group, FIRST_ACTIVE));
    for (; active != END; active = scratch.get(active + Tracks.SUCCESSION)) {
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
    long track = scratch.get(word(group, BARRIER_TRACK));
    // The track's end comes first: that question is needed anyway, and a yes settles both.
    Timeline holder = tracks.timeline(track);
    return newcomer.follows(holder, tracks.lastTime(track))
        || newcomer.follows(holder, scratch.get(word(group, BARRIER_TIME)));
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
