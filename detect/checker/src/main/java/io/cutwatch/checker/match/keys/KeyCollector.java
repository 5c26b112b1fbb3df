package io.cutwatch.checker.match.keys;

import static io.cutwatch.checker.scratch.Scratch.NULL;

import io.cutwatch.checker.index.PackedPoint;
import io.cutwatch.checker.index.RunIndex;
import io.cutwatch.checker.index.Timeline;
import io.cutwatch.checker.scratch.Loader;
import io.cutwatch.checker.scratch.Saver;
import io.cutwatch.checker.scratch.Scratch.Arena;
import io.cutwatch.checker.scratch.SemiSpaces;
import java.util.BitSet;
import java.util.function.LongConsumer;
import java.util.function.ToLongFunction;
import org.agrona.collections.LongArrayList;

/**
 * Frees the intervals of a {@link KeyIndex} that ended by the watch's floor, and the keys that this
 * leaves with none. It is an incremental copying collector: between changes it takes a few rows of
 * the old space, in the order in which they lie, and copies what is alive. A row that it has yet to
 * reach is used where it is, so no lookup needs a barrier.
 *
 * <p>It leaves the old space alone until the floor has passed the last rise in it. By then a key
 * that is used only once is dead, and is not copied at all.
 *
 * <p>The collector keeps what a base's prelude keeps: a rise that has no fall by the floor and, for
 * a flag under NOT, the last interval before the floor too.
 */
public final class KeyCollector {
  /** The parts of the index. */
  record Parts(
      SemiSpaces spaces,
      Groups groups,
      Tracks tracks,
      Turns turns,
      CountedHolds counted,
      Succession succession,
      LastMiss lastMiss,
      Newcomer newcomer) {}

  /** The floor of that last rise's process may be held back for long. */
  private static final int MOST_FLOORS_AWAITED = 4;

  private final RunIndex run;
  private final SemiSpaces spaces;
  private final Groups groups;
  private final Tracks tracks;
  private final Turns turns;
  private final Parts parts;
  private final BitSet negated;
  private final ToLongFunction<Timeline> floor;
  private final LongArrayList holders = new LongArrayList();
  private final LongConsumer addHolder = holders::addLong;

  /** The floor has moved since the last collection began. */
  private boolean due;

  /** The next row of the old space, or NULL between collections. */
  private long next = NULL;

  private long copiedWords;

  /** A {@link PackedPoint} word: the last rise before the spaces were flipped. */
  private long awaited;

  private int floorsLeft;

  // The row that is being copied, and its copy once any of it is found alive.
  private long row;
  private long newRow;

  KeyCollector(RunIndex run, Parts parts, BitSet negated, ToLongFunction<Timeline> floor) {
    this.run = run;
    this.parts = parts;
    spaces = parts.spaces;
    groups = parts.groups;
    tracks = parts.tracks;
    turns = parts.turns;
    this.negated = negated;
    this.floor = floor;
  }

  public void floorMoved() {
    due = true;
    floorsLeft = Math.max(0, floorsLeft - 1);
  }

  /**
   * Does a slice of work, and returns whether any track may have moved. Call it while nothing holds
   * the address of a track or group.
   *
   * @param most about how many groups and tracks it may look at
   */
  public boolean collectSome(long most) {
    // Waiting for twice what was last copied bounds the copying by what has been added.
    if (next == NULL && due && spaces.words() > 2 * copiedWords) {
      due = false;
      spaces.flip();
      copiedWords = 0;
      next = spaces.firstOld(Arena.GROUPS, NULL);
      awaited = parts.newcomer.point();
      floorsLeft = MOST_FLOORS_AWAITED;
    }

    if (next == NULL || (floorsLeft > 0 && PackedPoint.time(awaited) > floorOfAwaited())) {
      return false;
    }
    long wordsBefore = spaces.words();
    for (long left = most; left > 0 && next != NULL; ) {
      left -= copyRow(next);
      next = spaces.firstOld(Arena.GROUPS, groups.removeOldest(next));
    }
    copiedWords += spaces.words() - wordsBefore;
    if (next == NULL) {
      spaces.freeOld();
    }
    return true;
  }

  private long floorOfAwaited() {
    return floor.applyAsLong(run.numbered(PackedPoint.timeline(awaited)));
  }

  /** Returns about how many groups and tracks it looked at. */
  private long copyRow(long oldRow) {
    row = oldRow;
    newRow = NULL;
    long seen = 1;
    for (Column column : groups.columnsOf(row)) {
      long group = groups.inUse(row, column);
      if (group != NULL) {
        parts.lastMiss.moved(group, copy(group));
        seen += holders.size();
      }
    }
    return seen;
  }

  private long copyEmpty(long group) {
    newRow = newRow == NULL ? groups.copyEmpty(row) : newRow;
    return groups.copyEmpty(group, newRow);
  }

  /** Returns the new group, or NULL if nothing of this one is alive. */
  private long copy(long group) {
    boolean keepsLast = negated.get(groups.flag(group));
    boolean isCounted = parts.counted.select(group);
    turns.endCleared(group);
    listHolders(group);
    long copy;
    if (keepsLast || hasLiveHolder()) {
      turns.enterInTracks(group);
      if (isCounted && keepsLast) {
        parts.counted.enterInTracks();
      }
      listHolders(group);
      copy = copyTracks(group, keepsLast);
    } else {
      holders.forEachOrderedLong(tracks::unlink);
      boolean hasTurns = turns.outlast(group, floor);
      if (!hasTurns && !(isCounted && parts.counted.count() > 0)) {
        return NULL;
      }
      copy = copyEmpty(group);
      if (hasTurns) {
        turns.move(group, copy, floor);
      }
    }
    if (isCounted) {
      parts.counted.move(copy);
    }
    return copy;
  }

  private void listHolders(long group) {
    holders.clear();
    if (groups.holders(group) > 0) {
      groups.forEachTrack(group, any -> true, addHolder);
    }
  }

  private boolean hasLiveHolder() {
    for (int i = 0; i < holders.size(); i++) {
      if (isAlive(holders.getLong(i))) {
        return true;
      }
    }
    return false;
  }

  /** Whether the track, which may be NULL, has an interval that had not ended by the floor. */
  public boolean isAlive(long track) {
    return track != NULL
        && (tracks.isUp(track)
            || tracks.lastTime(track) > floor.applyAsLong(tracks.timeline(track)));
  }

  private long copyTracks(long group, boolean keepsLast) {
    long copy = copyEmpty(group);
    for (int i = 0; i < holders.size(); i++) {
      long track = holders.getLong(i);
      if (keepsLast || isAlive(track)) {
        long latest = floor.applyAsLong(tracks.timeline(track));
        long old = tracks.countWhile(track, time -> time <= latest);
        tracks.move(track, Math.max(0, keepsLast ? old - 1 : old) & ~1L, copy);
      } else {
        tracks.unlink(track);
      }
    }
    parts.succession.moved(group, copy);
    if (groups.isCrowded(group)) {
      groups.markCrowded(copy);
    }
    return copy;
  }

  void save(Saver out) {
    spaces.save(out.put(due).put(next).put(copiedWords).put(awaited).put(floorsLeft));
  }

  void load(Loader in) {
    due = in.nextBoolean();
    next = in.nextLong();
    copiedWords = in.nextLong();
    awaited = in.nextLong();
    floorsLeft = in.nextInt();
    spaces.load(in);
  }
}
