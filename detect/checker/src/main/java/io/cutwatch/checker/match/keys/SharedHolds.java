package io.cutwatch.checker.match.keys;

import io.cutwatch.checker.index.PackedPoint;
import io.cutwatch.checker.match.elimination.Shard;
import io.cutwatch.checker.match.pattern.JoinPlan;
import io.cutwatch.checker.scratch.Prefetch;
import java.util.BitSet;
import java.util.function.LongConsumer;

/**
 * Decides which keys get a {@link HoldLog}: those whose holders overlap all the time with no match.
 * The watch says so of a flag that it wants on three or more holders, which are counted by a {@link
 * ChainCover}. Of two flags that it wants together, only the run shows which is the one of {@link
 * Readers}. No answer depends on the choice.
 */
final class SharedHolds {
  /** A flag is a reader's while more than one in so many of its rises overlap another. */
  private static final int RISES_PER_OVERLAP = 8;

  private static final int LEAST_SCORE = 3 * RISES_PER_OVERLAP;
  private static final int MOST_SCORE = 4096;

  private final Groups groups;
  private final HoldLog log;
  private final Readers readers;
  private final ChainCover chains;
  private final Prefetch prefetch;

  /** By flag: how many holders of one key a match needs, if a cover counts them; or else 0. */
  private final int[] holdersNeeded;

  private final BitSet mayBeRead = new BitSet();

  /** By flag: rises for an overlap among its holders, and falls for a turn. */
  private final int[] overlapScore;

  private boolean used;

  /** {@code flags} are those whose intervals need no wall times and no shelves. */
  SharedHolds(
      Shard shard, JoinPlan plan, BitSet flags, Groups groups, HoldLog log, Newcomer newcomer) {
    this.groups = groups;
    this.log = log;
    readers = new Readers(log, newcomer);
    chains = new ChainCover(shard, log, newcomer);
    prefetch = new Prefetch(shard.scratch());
    holdersNeeded = new int[flags.length()];
    overlapScore = new int[flags.length()];
    for (int flag : flags.stream().toArray()) {
      int needed = plan.holdersOfOneKey(flag);
      if (!plan.otherTwinsOf(flag).isEmpty()) {
        mayBeRead.set(flag);
      } else if (needed > 2 && needed <= ChainCover.MAX_HOLDERS) {
        holdersNeeded[flag] = needed;
      }
    }
  }

  /** Whether a key of this flag should have a log. */
  boolean suits(int flag) {
    return isCounted(flag) || (mayBeRead.get(flag) && overlapScore[flag] > LEAST_SCORE);
  }

  private boolean isCounted(int flag) {
    return flag < holdersNeeded.length && holdersNeeded[flag] > 0;
  }

  /** Call for each rise, with whether it overlapped another holder of the same flag and key. */
  void countRise(int flag, boolean overlapped) {
    if (mayBeRead.get(flag)) {
      int score = overlapScore[flag] + (overlapped ? RISES_PER_OVERLAP : -1);
      overlapScore[flag] = Math.max(0, Math.min(MOST_SCORE, score));
    }
  }

  /** Adds the newcomer to the selected log. True if that alone shows it to complete no match. */
  boolean add(long group, int flag) {
    used = true;
    if (isCounted(flag)) {
      return chains.add(group, holdersNeeded[flag]);
    }
    countRise(flag, log.hasOpen());
    readers.add();
    return false;
  }

  /** As {@link Readers#areAllFollowed}, for the selected log. */
  boolean areAllFollowed(long group) {
    return readers.areAllFollowed(group);
  }

  /**
   * Visits the tracks that may overlap the newcomer, but for those that are done. They must be up
   * to date. Returns false, having visited none, if the group has no log that narrows them down.
   */
  boolean forEachRival(long group, BitSet done, LongConsumer action) {
    boolean ofReaders = mayBeRead.get(groups.flag(group)) && log.select(group);
    long first = ofReaders ? readers.firstNotKnownToBeFollowed() : -1;
    if (first < 0) {
      return false;
    }
    BitSet passed = (BitSet) done.clone();
    for (long index = log.count() - 1; index >= first; index--) {
      int holder = PackedPoint.timeline(log.startOf(index));
      if (log.startOf(index) != 0 && !passed.get(holder)) {
        passed.set(holder);
        action.accept(groups.track(group, holder));
      }
    }
    return true;
  }

  /** Loads the logs of the groups at these addresses into the processor's cache. */
  void prefetch(Prefetch ofGroups) {
    if (used) {
      prefetch.clear();
      for (int i = 0; i < ofGroups.size(); i++) {
        prefetch.add(ofGroups.address(i));
      }
      prefetch.follow(Groups.HOLD_LOG);
      prefetch.follow(HoldLog.NEWEST_CHUNK);
      prefetch.load(HoldLog.CHUNK_WORDS);
    }
  }
}
