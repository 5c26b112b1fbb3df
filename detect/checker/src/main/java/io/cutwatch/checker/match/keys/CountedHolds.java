package io.cutwatch.checker.match.keys;

import static io.cutwatch.checker.scratch.Scratch.NULL;

import io.cutwatch.checker.index.PackedPoint;
import io.cutwatch.checker.match.elimination.WatchContext;
import io.cutwatch.checker.scratch.Allocator;
import io.cutwatch.checker.scratch.Loader;
import io.cutwatch.checker.scratch.Saver;
import io.cutwatch.checker.scratch.Scratch;
import io.cutwatch.checker.scratch.Scratch.Arena;
import java.util.function.LongConsumer;
import java.util.function.LongPredicate;

/**
 * The open holds of a key of which a watch wants three holders or more, with the {@link ChainCover}
 * that counts them. A hold that ends becomes one of the key's {@link Turns}, unless it is in its
 * track by then. The methods are about the key that was last {@link #select selected}.
 *
 * <pre>
 * record:  array, its room, holds, how many of the first are in tracks, {@link Clearings} seen,
 *          the record of the {@link ChainCover}
 * hold:    {@link PackedPoint holder and start}; with {@link Deadlines}, its predecessor
 * </pre>
 */
final class CountedHolds implements OpenHolds {
  private static final int ARRAY = 0;
  private static final int ROOM = 1;
  private static final int COUNT = 2;
  private static final int IN_TRACKS = 3;
  private static final int CLEARINGS = 4;
  private static final int CHAINS = 5;
  private static final int PREDECESSOR = 1;
  private static final int NONE = -1;

  /** A watch for more holders than this gets no cover, and nor does a key with twice as many. */
  static final int MAX_COUNTED = 1024;

  private final Scratch scratch;
  private final Allocator space;
  private final Groups groups;
  private final Tracks tracks;
  private final Turns turns;
  private final Succession succession;
  private final Deadlines deadlines;
  private final Clearings clearings;
  private final Newcomer newcomer;
  private final ChainCover chains;
  private final int holdWords;
  private final int maxOpen;

  private long group;
  private long record;
  private long array;
  private int count;

  CountedHolds(WatchContext watch, Tracking tracking, Turns turns) {
    scratch = watch.shard().scratch();
    space = tracking.space();
    groups = tracking.groups();
    tracks = tracking.tracks();
    this.turns = turns;
    succession = tracking.succession();
    deadlines = tracking.deadlines();
    clearings = tracking.clearings();
    newcomer = tracking.newcomer();
    chains = new ChainCover(watch, newcomer, space, this);
    holdWords = deadlines.apply() ? 2 : 1;
    maxOpen = 2 * watch.run().thresholds().cap(MAX_COUNTED);
  }

  /** False if the group's holds are not counted. */
  boolean select(long newGroup) {
    group = newGroup;
    record = groups.counted(group);
    if (record == NULL) {
      return false;
    }
    array = scratch.get(record + ARRAY);
    count = (int) scratch.get(record + COUNT);
    chains.select(record + CHAINS);
    if (scratch.get(record + CLEARINGS) != clearings.count()) {
      scratch.set(record + CLEARINGS, clearings.count());
      endCleared();
    }
    return true;
  }

  private void endCleared() {
    for (int hold = count - 1; hold >= 0; hold--) {
      long cleared = clearings.firstAfter(start(hold));
      if (cleared != 0) {
        close(hold, cleared, deadlines.end(group, clearings.lastWall(start(hold))));
      }
    }
  }

  /** Selects the group for a rise. False if it has, or has had, too many holders to count. */
  boolean selectWithRoom(long newGroup) {
    if (select(newGroup) && count == maxOpen) {
      discard();
    } else if (record == NULL && groups.holders(group) == 0 && !turns.hasAny(group)) {
      groups.setCounted(group, newRecord());
      select(group);
    }
    return record != NULL;
  }

  private long newRecord() {
    return space.allocate(Arena.NOTES, CHAINS + ChainCover.WORDS);
  }

  /** Leaves the group with tracks alone. */
  void discard() {
    enterInTracks();
    record = NULL;
    groups.setCounted(group, NULL);
  }

  /** Returns true if the newcomer is in no set of so many overlapping holds. */
  boolean addNewcomer(int holders) {
    boolean tooFew = chains.add(holders);
    if (count == scratch.get(record + ROOM)) {
      moveArray(Math.max(2, 2 * count));
    }
    scratch.set(address(count), newcomer.point());
    if (deadlines.apply()) {
      scratch.set(address(count) + PREDECESSOR, chains.predecessor());
    }
    scratch.set(record + COUNT, ++count);
    return tooFew;
  }

  private void moveArray(int room) {
    long to = space.allocate(Arena.NOTES, (long) room * holdWords);
    scratch.copy(array, to, count * holdWords);
    array = to;
    scratch.set(record + ARRAY, to);
    scratch.set(record + ROOM, room);
  }

  private long address(int hold) {
    return array + (long) hold * holdWords;
  }

  private long start(int hold) {
    return scratch.get(address(hold));
  }

  private long predecessor(int hold) {
    return deadlines.apply() ? scratch.get(address(hold) + PREDECESSOR) : 0;
  }

  private int holdOf(int holder) {
    int hold = count - 1;
    while (hold >= 0 && PackedPoint.timeline(start(hold)) != holder) {
      hold--;
    }
    return hold;
  }

  /** Only its track has a hold that has expired. */
  boolean isHeldBy(int holder) {
    return holdOf(holder) != NONE
        || (deadlines.apply() && tracks.isUp(groups.track(group, holder)));
  }

  /** Ends the holder's hold. If it returns false, the holder's track may be up. */
  boolean end(int holder, long time, long deadline) {
    int hold = holdOf(holder);
    return hold != NONE && close(hold, time, deadline);
  }

  private boolean close(int hold, long time, long deadline) {
    boolean isNew = hold >= scratch.get(record + IN_TRACKS);
    chains.end(start(hold), time, predecessor(hold), deadline);
    if (isNew) {
      turns.addEnded(group, start(hold), time);
    }
    remove(hold);
    return isNew;
  }

  /** Only later holds move. */
  private void remove(int hold) {
    int gap = hold;
    int inTracks = (int) scratch.get(record + IN_TRACKS);
    if (hold < inTracks) {
      gap = inTracks - 1;
      scratch.copy(address(gap), address(hold), holdWords);
      scratch.set(record + IN_TRACKS, gap);
    }
    scratch.set(record + COUNT, --count);
    scratch.copy(address(count), address(gap), holdWords);
  }

  /** Brings the group's tracks up to date. */
  void enterInTracks() {
    turns.enterInTracks(group);
    for (int hold = (int) scratch.get(record + IN_TRACKS); hold < count; hold++) {
      long track = tracks.findOrCreate(group, PackedPoint.timeline(start(hold)));
      tracks.raise(track, PackedPoint.time(start(hold)));
      succession.admit(track);
    }
    scratch.set(record + IN_TRACKS, count);
  }

  /** Moves the holds and their cover to a new group. */
  void move(long to) {
    long old = record;
    record = newRecord();
    groups.setCounted(to, record);
    scratch.copy(old, record, CHAINS);
    moveArray(count);
    chains.moveTo(record + CHAINS);
  }

  @Override
  public int count() {
    return count;
  }

  @Override
  public void replacePredecessor(int timeline, long former, long other) {
    int hold = deadlines.apply() ? holdOf(timeline) : NONE;
    if (hold != NONE && predecessor(hold) == former) {
      scratch.set(address(hold) + PREDECESSOR, other);
    }
  }

  /** Only those of the dead, which are then left to their tracks. */
  @Override
  public int excuse(LongPredicate start, LongConsumer predecessors) {
    for (int hold = deadlines.apply() ? count - 1 : NONE; hold >= 0; hold--) {
      if (deadlines.expire(group, newcomer.deadlineOfLife(start(hold)))) {
        enterInTracks();
        predecessors.accept(predecessor(hold));
        remove(hold);
      }
    }
    return 0;
  }

  @Override
  public void missed(long start, long end) {
    newcomer.missed(group, PackedPoint.timeline(end), PackedPoint.time(end));
  }

  void save(Saver out) {
    chains.save(out);
  }

  void load(Loader in) {
    chains.load(in);
  }
}
