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
 * first.
 */
final class EndedHolds {
  static final long NONE = 0;

  /** A {@link PackedPoint}. */
  static final int START = 0;

  static final int END = 1;

  /** The number of the key's hold that ended before it. */
  static final int OF_SAME_KEY = 2;

  /** The number of the hold before it in its chain. */
  static final int IN_CHAIN = 3;

  private static final int WORDS = 4;

  private final WatchContext watch;
  private final Scratch scratch;
  private final Lists lists;
  private long list;
  private long freed;

  EndedHolds(WatchContext watch) {
    this.watch = watch;
    scratch = watch.shard().scratch();
    lists = new Lists(scratch, Arena.TURNS, WORDS);
  }

  long add(long start, long end, long ofSameKey, long inChain) {
    list = list == NULL ? lists.create() : list;
    long hold = lists.append(list, start);
    scratch.set(hold + END, end);
    scratch.set(hold + OF_SAME_KEY, ofSameKey);
    scratch.set(hold + IN_CHAIN, inChain);
    return lists.size(list);
  }

  /** False for {@link #NONE}, and for one that has been freed. */
  boolean has(long number) {
    return number > freed;
  }

  long address(long number) {
    return lists.entry(list, number - 1);
  }

  /** Returns whether more may have ended by the floor. */
  boolean freeSome(long most) {
    long from = freed;
    while (list != NULL
        && freed < Math.min(lists.size(list), from + most)
        && isBelowFloor(address(freed + 1))) {
      freed++;
    }
    lists.free(list, from, freed);
    return freed == from + most;
  }

  private boolean isBelowFloor(long hold) {
    return isBelowFloor(PackedPoint.timeline(scratch.get(hold + START)), scratch.get(hold + END));
  }

  boolean isBelowFloor(int timeline, long end) {
    return !watch.origin().base().isEmpty()
        && end <= watch.origin().floor(watch.run().numbered(timeline));
  }

  void save(Saver out) {
    out.put(list).put(freed);
  }

  void load(Loader in) {
    list = in.nextLong();
    freed = in.nextLong();
  }
}
