package io.cutwatch.checker.match.keys;

import static io.cutwatch.checker.scratch.Scratch.NULL;

import io.cutwatch.checker.index.Effort;
import io.cutwatch.checker.index.PackedPoint;
import io.cutwatch.checker.index.RunIndex;
import io.cutwatch.checker.index.Timeline;
import io.cutwatch.checker.match.elimination.Shard;
import java.util.Arrays;
import java.util.function.ToLongFunction;

/**
 * The intervals of a key that can be in no match yet, before they go into tracks. Those lie all
 * over the disk, and are brought up to date in batches, or when something needs them.
 *
 * <p>A turn <em>leads</em> if it began too late for all earlier ones, those in tracks included. So
 * a newcomer asks about the turns only back to one that leads: just the latest, where holders take
 * strict turns. Readers need not lead. A writer that follows them all <em>covers</em> them with its
 * start, and whoever follows that start asks no more about them.
 */
final class Turns {
  /** A newcomer asks about so many turns of its own flag, to see whether it leads. */
  private static final int MAX_OWN_ASKED = 8;

  /** Open turns go into tracks once they lie among so many that have ended, and four for each. */
  private static final int MAX_PASSED = 32;

  /** In place of an end, so that it is sorted last. */
  private static final long OPEN = PackedPoint.time(-1);

  private enum Asker {
    HOLDER,
    READER,
    RIVAL
  }

  private final RunIndex run;
  private final Effort effort;
  private final Groups groups;
  private final Tracks tracks;
  private final Succession succession;
  private final Deadlines deadlines;
  private final Clearings clearings;
  private final Newcomer newcomer;
  private final TurnList turn;
  private final int maxPassed;

  Turns(Shard shard, Tracking tracking) {
    run = shard.run();
    effort = shard.effort();
    groups = tracking.groups();
    tracks = tracking.tracks();
    succession = tracking.succession();
    deadlines = tracking.deadlines();
    clearings = tracking.clearings();
    newcomer = tracking.newcomer();
    turn = new TurnList(shard.scratch(), tracking.space(), groups, run.thresholds());
    maxPassed = run.thresholds().cap(MAX_PASSED);
  }

  /**
   * Whether the newcomer would lead.
   *
   * @param rivals whether an overlap with an earlier holder could have been a match
   */
  boolean isNext(long group, boolean rivals) {
    return followsAll(group, Asker.HOLDER, rivals);
  }

  /** The same, but false unless that takes no search. */
  boolean isPlainlyNext(long group) {
    return followsAll(group, Asker.READER, false);
  }

  /** The same for a newcomer of another flag, whose own process does not count. */
  boolean followsOthers(long group) {
    endCleared(group);
    return followsAll(group, Asker.RIVAL, true);
  }

  private boolean followsAll(long group, Asker asker, boolean rivals) {
    if (!deadlines.arePassed(group)) {
      return false;
    }
    if (turn.toLatest(group) && turn.leads && turn.end != 0) {
      return followsTurn(group, asker, rivals);
    }
    return followsCrowd(group, asker, rivals);
  }

  private boolean followsTurn(long group, Asker asker, boolean rivals) {
    int holder = turn.holder;
    long end = turn.end;
    boolean follows =
        (deadlines.apply() && deadlines.expire(group, deadlines.ofEnded(group)))
            || (asker == Asker.READER
                ? newcomer.isKnownToFollow(holder, end)
                : newcomer.follows(holder, end));
    if (follows && rivals) {
      newcomer.missed(group, holder, end);
    }
    return follows;
  }

  private boolean followsCrowd(long group, Asker asker, boolean rivals) {
    if (isHeld(group, asker, rivals)) {
      return false;
    }
    boolean isRival = asker == Asker.RIVAL;
    turn.toLatest(group);
    int count = turn.count();
    int least = isRival || newcomer.isPast(deadlines.ofEnded(group)) ? 0 : count - MAX_OWN_ASKED;
    long cover = turn.cover();
    int covered = cover == 0 ? -1 : turn.covered();
    int coveredNow = count;
    int left = count;
    boolean isDone = false;
    while (!isDone && !(left == covered && newcomer.plainlyFollows(cover))) {
      if (left == 0) {
        return followsTracks(group, asker, coveredNow);
      }
      if (left-- < count) {
        turn.toEarlier();
      }
      effort.spend(1);
      if (turn.end == 0) {
        coveredNow = left;
      } else if (left < least || !followsTurn(group, asker, rivals)) {
        return false;
      }
      isDone = turn.leads;
    }
    if (isRival && coveredNow > left + (isDone ? 1 : 0)) {
      turn.setCover(newcomer.point(), coveredNow);
    }
    return true;
  }

  private boolean followsTracks(long group, Asker asker, int covered) {
    boolean hasTracks = groups.holders(group) > 0;
    if (hasTracks
        && (asker == Asker.READER || !succession.followsAll(group, asker == Asker.RIVAL))) {
      return false;
    }
    if (asker == Asker.RIVAL && (hasTracks || covered > 1)) {
      turn.setCover(newcomer.point(), covered);
    }
    return true;
  }

  /**
   * Whether another process has a turn open. That of a dead one can expire, but only in a track.
   */
  private boolean isHeld(long group, Asker asker, boolean rivals) {
    for (boolean found = turn.toLatestOpen(group); found; found = turn.toEarlierOpen()) {
      if (asker == Asker.READER) {
        return true;
      }
      if (turn.holder != newcomer.timeline()) {
        if (!newcomer.isPast(newcomer.deadlineOfLife(turn.point()))) {
          return true;
        }
        if (rivals) {
          newcomer.missed(group, turn.holder, turn.start);
        }
        enterInTracks(group);
        return false;
      }
    }
    return false;
  }

  boolean hasAny(long group) {
    return turn.toLatest(group);
  }

  boolean hasOpen(long group) {
    return turn.toLatestOpen(group);
  }

  /** For a newcomer that can complete no match. */
  void begin(long group, boolean leads) {
    add(group, newcomer.point(), 0, leads);
    deadlines.beginTurn(group);
  }

  /** For one of the {@link CountedHolds}. */
  void addEnded(long group, long start, long end) {
    add(group, start, end, false);
  }

  private void add(long group, long start, long end, boolean leads) {
    if (!turn.add(group, start, end, leads)) {
      enterInTracks(group);
      turn.add(group, start, end, leads);
    }
  }

  /** Ends the holder's turn. If it returns false, the holder's track may be up. */
  boolean end(long group, int holder, long time) {
    if (!toOpenOf(group, holder)) {
      return false;
    }
    boolean fits = turn.end(time);
    if (!fits) {
      enterInTracks(group);
    }
    return fits;
  }

  /** Whether the newcomer's process holds the key already, here or in its track. */
  boolean isHeldByNewcomer(long group) {
    int holder = newcomer.timeline();
    if (toOpenOf(group, holder)) {
      return true;
    }
    // A turn that leads leaves a track up only if that has expired.
    return (deadlines.apply() || !turn.anyLeads()) && tracks.isUp(groups.track(group, holder));
  }

  private boolean toOpenOf(long group, int holder) {
    endCleared(group);
    boolean found = turn.toLatestOpen(group);
    while (found && turn.holder != holder) {
      found = turn.toEarlierOpen();
    }
    if (turn.passed() > maxPassed && turn.passed() > maxPassed + 4 * turn.openNoted()) {
      enterInTracks(group);
      return turn.toLatestOpen(group);
    }
    return found;
  }

  /** An open turn learns of a restart or a gap only when its key is next used. */
  void endCleared(long group) {
    boolean found = clearings.count() > 0 && turn.toLatestOpen(group);
    for (; found; found = turn.toEarlierOpen()) {
      long cleared = clearedAt(group, turn.point());
      if (cleared != 0 && !turn.end(cleared)) {
        enterInTracks(group);
        return;
      }
    }
  }

  private long clearedAt(long group, long start) {
    long cleared = clearings.firstAfter(start);
    if (cleared != 0) {
      deadlines.end(group, clearings.lastWall(start));
    }
    return cleared;
  }

  /** Call before a rise goes straight into one of the group's tracks. */
  void giveWay(long group) {
    enterInTracks(group);
    turn.toLatest(group);
    turn.setCover(0, 0);
  }

  /** Brings the group's tracks up to date. */
  void enterInTracks(long group) {
    if (group == NULL || !turn.toLatest(group)) {
      return;
    }
    TurnList.Copy all = turn.copy(group);
    long[] ends = all.ends();
    int last = ends.length - 1;
    for (int i = 0; i <= last; i++) {
      ends[i] = ends[i] == 0 ? clearedAt(group, all.starts()[i]) : ends[i];
    }
    long deadline =
        all.leading().get(last) ? deadlines.ofEndedBeforeTurn(group) : deadlines.ofEnded(group);
    // A rise that overlaps the last turn that leads may still follow the end of the one before.
    int barrier = all.leading().previousSetBit(Math.max(0, all.leading().length() - 1) - 1);
    barrier = succession.lags(group) ? -1 : barrier;
    if (barrier >= 0) {
      int holder = PackedPoint.timeline(all.starts()[barrier]);
      enter(group, all, 0, barrier + 1, deadline, false);
      succession.leaveOnly(groups.track(group, holder), ends[barrier]);
    }
    enter(group, all, barrier + 1, last, deadline, true);
    enter(group, all, last, last + 1, deadlines.ofEnded(group), true);
    turn.clear(group);
  }

  private void enter(
      long group, TurnList.Copy all, int from, int to, long deadline, boolean admit) {
    long[] starts = Arrays.copyOfRange(all.starts(), from, to);
    long[] ends = new long[starts.length];
    for (int i = 0; i < ends.length; i++) {
      long end = all.ends()[from + i];
      ends[i] = PackedPoint.of(PackedPoint.timeline(starts[i]), end == 0 ? OPEN : end);
    }
    // By holder and then by time, so that each track is fetched once.
    Arrays.sort(starts);
    Arrays.sort(ends);
    long track = NULL;
    for (int i = 0; i < starts.length; i++) {
      int holder = PackedPoint.timeline(starts[i]);
      if (i == 0 || holder != PackedPoint.timeline(starts[i - 1])) {
        track = tracks.findOrCreate(group, holder);
        if (admit) {
          succession.admit(track);
        }
      }
      long end = PackedPoint.time(ends[i]);
      tracks.addInterval(track, PackedPoint.time(starts[i]), end == OPEN ? 0 : end, deadline);
    }
  }

  /** Whether the group has a turn that may not have ended by its holder's floor. */
  boolean outlast(long group, ToLongFunction<Timeline> floor) {
    boolean more = turn.toLatest(group);
    while (more && !outlasts(turn.point(), turn.end, floor)) {
      // The floor is a consistent cut, so it has all that an end in it follows.
      more = (!turn.leads || deadlines.apply()) && turn.toEarlier();
    }
    return more;
  }

  private boolean outlasts(long start, long end, ToLongFunction<Timeline> floor) {
    return end == 0 || end > floor.applyAsLong(run.numbered(PackedPoint.timeline(start)));
  }

  /** Moves the turns to a new group, from the first that {@link #outlast}s the floor. */
  void move(long group, long to, ToLongFunction<Timeline> floor) {
    TurnList.Copy all = turn.copy(group);
    int first = 0;
    while (!outlasts(all.starts()[first], all.ends()[first], floor)) {
      first++;
    }
    for (int i = first; i < all.starts().length; i++) {
      turn.add(to, all.starts()[i], all.ends()[i], all.leading().get(i));
    }
  }
}
