package io.cutwatch.checker.match.keys;

import static io.cutwatch.checker.scratch.Scratch.NULL;

import io.cutwatch.checker.index.PackedPoint;
import io.cutwatch.checker.match.elimination.Shard;
import io.cutwatch.checker.match.pattern.JoinPlan;
import io.cutwatch.checker.scratch.Prefetch;
import java.util.BitSet;
import java.util.function.LongConsumer;
import org.agrona.collections.Int2IntHashMap;

/**
 * Decides which keys get a {@link HoldLog}: those whose holders overlap all the time with no match.
 * The watch says so of a flag that it wants on three or more holders, which are counted by a {@link
 * ChainCover}. Of two flags that it wants together, only the run shows which is the one of {@link
 * Readers}. No answer depends on the choice.
 */
final class SharedHolds {
  /** A flag is a reader's while more than one in so many of its rises overlap another. */
  private static final int RISES_PER_OVERLAP = 8;

  private static final int MOST_SCORE = 4096;

  /** A prefetch loads so many on each side of the newest hold. */
  private static final int NEAR_WORDS = 4;

  private final Groups groups;
  private final Deadlines deadlines;
  private final HoldLog log;
  private final Readers readers;
  private final Prefetch headers;
  private final Prefetch holds;

  /** By flag: how many holders of one key a match needs, if a cover counts them; or else 0. */
  private final Int2IntHashMap holdersNeeded = new Int2IntHashMap(0);

  /**
   * For each flag that may be a reader's: rises for an overlap among its holders, and falls for a
   * turn.
   */
  private final Int2IntHashMap overlapScore = new Int2IntHashMap(-1);

  private final int leastScore;
  private boolean used;

  /** {@code flags} are those whose intervals can stay out of tracks. */
  SharedHolds(Shard shard, JoinPlan plan, BitSet flags, Tracking tracking, HoldLog log) {
    groups = tracking.groups();
    deadlines = tracking.deadlines();
    this.log = log;
    leastScore = shard.run().thresholds().scoreToLogHolders();
    readers = new Readers(log, tracking.newcomer());
    headers = new Prefetch(shard.scratch());
    holds = new Prefetch(shard.scratch());
    for (int flag : flags.stream().toArray()) {
      int needed = plan.holdersOfOneKey(flag);
      if (!plan.otherTwinsOf(flag).isEmpty()) {
        overlapScore.put(flag, 0);
      } else if (needed > 2 && needed <= HoldLog.MAX_COUNTED) {
        holdersNeeded.put(flag, needed);
      }
    }
  }

  /** Whether a key of this flag should have a log. */
  boolean suits(int flag) {
    return isCounted(flag) || overlapScore.get(flag) > leastScore;
  }

  boolean isCounted(int flag) {
    return holdersNeeded.containsKey(flag);
  }

  /** Call for each rise, with whether it overlapped another holder of the same flag and key. */
  void countRise(int flag, boolean overlapped) {
    if (overlapScore.containsKey(flag)) {
      int score = overlapScore.get(flag) + (overlapped ? RISES_PER_OVERLAP : -1);
      overlapScore.put(flag, Math.max(0, Math.min(MOST_SCORE, score)));
    }
  }

  /** Adds the newcomer to the selected log. True if that alone shows it to complete no match. */
  boolean add(long group, int flag) {
    used = true;
    if (isCounted(flag)) {
      return log.addCounted(holdersNeeded.get(flag)) && deadlines.arePassed(group);
    }
    countRise(flag, log.hasOpen());
    readers.add();
    return false;
  }

  /** As {@link Readers#areAllFollowed}, for the selected log. */
  boolean areAllFollowed(long group) {
    return deadlines.arePassed(group) && readers.areAllFollowed(group);
  }

  /**
   * Visits the tracks that may overlap the newcomer, but for those that are done. They must be up
   * to date. Returns false, having visited none, if the group has no log that narrows them down.
   */
  boolean forEachRival(long group, BitSet done, LongConsumer action) {
    boolean ofReaders = overlapScore.containsKey(groups.flag(group)) && log.select(group);
    long first = ofReaders && deadlines.arePassed(group) ? readers.firstNotKnownToBeFollowed() : -1;
    if (first < 0) {
      return false;
    }
    BitSet passed = (BitSet) done.clone();
    for (long index = log.count() - 1; index >= first; index--) {
      int holder = PackedPoint.timeline(log.startOf(index));
      if (log.startOf(index) != 0 && !passed.get(holder) && groups.track(group, holder) != NULL) {
        passed.set(holder);
        action.accept(groups.track(group, holder));
      }
    }
    return true;
  }

  /** Loads the logs of the groups at these addresses into the processor's cache. */
  void prefetch(Prefetch ofGroups) {
    for (int i = 0; used && i < ofGroups.size(); i++) {
      long header = groups.peekRecord(ofGroups.address(i), Groups.HOLD_LOG);
      if (header != NULL) {
        headers.add(header);
      }
    }
    headers.load(HoldLog.HEADER_WORDS);
    for (int i = 0; i < headers.size(); i++) {
      holds.add(log.predictNewest(headers.address(i)) - NEAR_WORDS);
    }
    holds.load(2 * NEAR_WORDS);
    headers.clear();
    holds.clear();
  }
}
