package io.cutwatch.checker.match.holds;

import static io.cutwatch.checker.scratch.Scratch.NULL;

import io.cutwatch.checker.index.PackedPoint;
import io.cutwatch.checker.match.elimination.WatchContext;
import io.cutwatch.checker.scratch.Lists;
import io.cutwatch.checker.scratch.Loader;
import io.cutwatch.checker.scratch.Saver;
import io.cutwatch.checker.scratch.Scratch;
import io.cutwatch.checker.scratch.Scratch.Arena;

/**
 * The holds of all keys that have ended, in that order, numbered from 1. The oldest are freed
 * first. Nobody may ever hear of a hold's end, so one that is still needed when a later one is not
 * moves to the {@link Stragglers}.
 */
final class EndedHolds {
  static final long NONE = 0;

  /** A {@link PackedPoint}. */
  static final int START = 0;

  static final int END = 1;

  /** The number of the key's hold that ended before it. */
  static final int OF_SAME_KEY = 2;

  static final int WORDS = 3;

  private final WatchContext watch;
  private final Scratch scratch;
  private final Lists lists;
  private final Stragglers stragglers;
  private long list;

  /** So many have left the list. */
  private long freed;

  // Since the floor moved: how far it has looked among the stragglers and in the list, and the
  // latest hold there that is below the floor.
  private long placesSeen;
  private long seen;
  private long lastBelowFloor;

  EndedHolds(WatchContext watch) {
    this.watch = watch;
    scratch = watch.shard().scratch();
    lists = new Lists(scratch, Arena.TURNS, WORDS);
    stragglers = new Stragglers(scratch);
  }

  long add(long start, long end, long ofSameKey) {
    list = list == NULL ? lists.create() : list;
    long hold = lists.append(list, start);
    scratch.set(hold + END, end);
    scratch.set(hold + OF_SAME_KEY, ofSameKey);
    return lists.size(list);
  }

  /** False for {@link #NONE}, and for one that has been freed. */
  boolean has(long number) {
    return number > freed || (number != NONE && stragglers.find(number) != NULL);
  }

  long address(long number) {
    return number > freed ? lists.entry(list, number - 1) : stragglers.find(number);
  }

  /** Sets the hold's {@link #OF_SAME_KEY}, and returns what it was. */
  long relink(long number, long other) {
    long link = address(number) + OF_SAME_KEY;
    long former = scratch.get(link);
    scratch.set(link, other);
    return former;
  }

  void floorMoved() {
    placesSeen = 0;
    seen = freed;
  }

  /** Returns whether more may have ended by the floor. */
  boolean freeSome(long most) {
    long from = freed;
    long left = most;
    for (; left > 0; left--) {
      if (placesSeen < stragglers.places()) {
        long number = stragglers.numberAt(placesSeen++);
        if (number != NONE && !isNeeded(number)) {
          stragglers.remove(number);
        }
      } else if (freed < lastBelowFloor) {
        if (isNeeded(freed + 1)) {
          stragglers.add(freed + 1, address(freed + 1));
        }
        freed++;
      } else if (list != NULL && seen < lists.size(list)) {
        seen++;
        lastBelowFloor = seen > freed && isBelowFloor(address(seen)) ? seen : lastBelowFloor;
      } else {
        break;
      }
    }
    lists.free(list, from, freed);
    return left == 0;
  }

  /**
   * One that is below the floor is still the way to an earlier one of its key that is not. It takes
   * that job over from those in between.
   */
  private boolean isNeeded(long number) {
    long hold = address(number);
    long earlier = scratch.get(hold + OF_SAME_KEY);
    while (has(earlier) && isBelowFloor(address(earlier))) {
      scratch.set(hold + OF_SAME_KEY, scratch.get(address(earlier) + OF_SAME_KEY));
      stragglers.remove(earlier);
      earlier = scratch.get(hold + OF_SAME_KEY);
    }
    return has(earlier) || !isBelowFloor(hold);
  }

  private boolean isBelowFloor(long hold) {
    return isBelowFloor(PackedPoint.timeline(scratch.get(hold + START)), scratch.get(hold + END));
  }

  private boolean isBelowFloor(int timeline, long end) {
    return !watch.origin().base().isEmpty()
        && end <= watch.origin().floor(watch.run().numbered(timeline));
  }

  void save(Saver out) {
    stragglers.save(out.put(list).put(freed));
  }

  void load(Loader in) {
    list = in.nextLong();
    freed = in.nextLong();
    stragglers.load(in);
  }
}
