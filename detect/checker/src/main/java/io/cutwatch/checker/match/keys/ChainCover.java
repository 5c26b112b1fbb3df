package io.cutwatch.checker.match.keys;

import io.cutwatch.checker.causality.Cone;
import io.cutwatch.checker.causality.Handoffs;
import io.cutwatch.checker.index.Effort;
import io.cutwatch.checker.index.PackedPoint;
import io.cutwatch.checker.index.RunIndex;
import io.cutwatch.checker.match.elimination.Shard;
import java.util.BitSet;
import org.agrona.collections.LongArrayList;

/**
 * Shows that a key has had fewer than n holders at once, as with a semaphore, mostly by one
 * question for each rise. It links the holds of a {@link HoldLog} into <em>chains</em>, in which
 * each ends before the next begins. A match has at most one hold of a chain, so there is none while
 * there are fewer than n chains.
 *
 * <p>A newcomer goes after a chain's last hold, its <em>tail</em>. If it follows none, it takes the
 * place of a recent hold that can go elsewhere: an augmenting path, as in {@code Antichain}. After
 * a real match there is a chain too many, and one is <em>closed</em>: its end becomes the log's
 * bound, which later newcomers must follow.
 */
final class ChainCover {
  /** A watch for more holders than this gets no cover, since its chains would not fit the list. */
  static final int MAX_HOLDERS = HoldLog.MAX_LISTED / 4;

  // A hold's link is one of these, or else the distance to the next in its chain plus LINKED.
  private static final int TAIL = 0;
  private static final int CLOSED = 1;
  private static final int LINKED = 4 * HoldLog.MAX_LISTED;

  /** So many holds stay listed besides two for each chain, for augmenting paths to go through. */
  private static final int SPARE_LISTED = 8;

  private static final int FEW_TAILS = 2;
  private static final int TURNS_BACK = 8;
  private static final int MAX_QUESTIONS = 64;

  /** For a place while another chain would do no harm, and for closing, which can wait. */
  private static final int MAX_IDLE_QUESTIONS = 2;

  private final RunIndex run;
  private final Effort effort;
  private final Handoffs handoffs;
  private final HoldLog log;
  private final Newcomer newcomer;

  /** The tails that have ended. The first is the newcomer's own, or else has the oldest end. */
  private final LongArrayList endedTails = new LongArrayList();

  private final BitSet visited = new BitSet();
  private int questionsLeft;

  ChainCover(Shard shard, HoldLog log, Newcomer newcomer) {
    run = shard.run();
    effort = shard.effort();
    handoffs = shard.handoffs();
    this.log = log;
    this.newcomer = newcomer;
  }

  /**
   * Adds the newcomer to the group's log, which is selected. Returns true if it is in no set of so
   * many overlapping holds.
   */
  boolean add(long group, int holders) {
    int chains = findTails();
    long added = log.add(newcomer.timeline(), newcomer.start());
    questionsLeft = chains + 1 < holders ? MAX_IDLE_QUESTIONS : MAX_QUESTIONS;
    visited.clear();
    long tail = endedTails.size() > FEW_TAILS ? placeByLookingBack(added) : -1;
    tail = tail < 0 ? place(added) : tail;
    if (tail < 0 && chains + 1 >= holders && log.expireLives()) {
      chains = findTails() - 1;
      questionsLeft = MAX_QUESTIONS;
      tail = place(added);
    }
    if (tail < 0) {
      chains++;
    } else if (log.link(tail) == LINKED + added - tail) {
      newcomer.missed(
          group, PackedPoint.timeline(log.endOf(tail)), PackedPoint.time(log.endOf(tail)));
    }
    boolean followsBound = log.isBoundPassed();
    questionsLeft = MAX_IDLE_QUESTIONS;
    for (int i = 0; followsBound && chains >= holders && i < endedTails.size(); i++) {
      chains -= endedTails.getLong(i) != tail && close(endedTails.getLong(i), added) ? 1 : 0;
    }
    retireAllBut(2L * chains + SPARE_LISTED);

    return followsBound && chains < holders;
  }

  /** Returns how many chains there are, not counting closed ones. */
  private int findTails() {
    endedTails.clear();
    int chains = 0;
    effort.spend(log.count() - log.firstListed());
    for (long index = log.firstListed(); index < log.count(); index++) {
      if (!isTail(index)) {
        continue;
      }
      if (log.expire(index)) {
        log.setLink(index, CLOSED);
      } else {
        chains++;
        if (log.endOf(index) != 0) {
          boolean likeliest = !endedTails.isEmpty() && rank(index) < rank(endedTails.getLong(0));
          endedTails.addLong(likeliest ? endedTails.setLong(0, index) : index);
        }
      }
    }
    return chains;
  }

  private boolean isTail(long index) {
    return log.link(index) == TAIL && log.startOf(index) != 0;
  }

  private long rank(long tail) {
    long end = log.endOf(tail);
    return PackedPoint.timeline(end) == newcomer.timeline() ? 0 : PackedPoint.time(end);
  }

  /**
   * Finds a tail for the newcomer with one short search back from it, where asking about each tail
   * would get a costly no for every one whose end is still on its way. Returns -1 if it found none.
   */
  private long placeByLookingBack(long added) {
    Cone past = handoffs.cones().of(newcomer.process(), newcomer.start());
    for (int turn = 0; turn < TURNS_BACK && past.explore(found -> {}); turn++) {
      for (int i = 0; i < endedTails.size(); i++) {
        long end = log.endOf(endedTails.getLong(i));
        if (past.reached(run.numbered(PackedPoint.timeline(end))) >= PackedPoint.time(end)) {
          link(endedTails.getLong(i), added);
          return endedTails.getLong(i);
        }
      }
    }
    return -1;
  }

  /** Links a hold after another. Returns the tail that this has used up, or -1 if it failed. */
  private long place(long hold) {
    for (int i = 0; i < endedTails.size(); i++) {
      if (precedes(endedTails.getLong(i), hold)) {
        link(endedTails.getLong(i), hold);
        return endedTails.getLong(i);
      }
    }
    long first = log.firstListed();
    for (long other = log.count() - 1; other >= first && questionsLeft > 0; other--) {
      long next = other + log.link(other) - LINKED;
      boolean movable = log.link(other) > CLOSED && next >= first && log.startOf(next) != 0;
      if (movable && next != hold && !visited.get((int) (other - first)) && precedes(other, hold)) {
        visited.set((int) (other - first));
        long tail = place(next);
        if (tail >= 0) {
          link(other, hold);
          return tail;
        }
      }
    }
    return -1;
  }

  private void link(long hold, long next) {
    log.setLink(hold, (int) (LINKED + next - hold));
    log.setPredecessor(next, log.endOf(hold));
  }

  private boolean precedes(long hold, long later) {
    long end = log.endOf(hold);
    long start = log.startOf(later);
    if (end == 0 || log.deadlineOf(hold) > log.deadlineOf(later)) {
      return false;
    }
    return (later == log.count() - 1 && newcomer.isHidden(end))
        || (PackedPoint.time(end) <= PackedPoint.time(start)
            && questionsLeft-- > 0
            && follows(start, end));
  }

  /** Closes a chain that the newcomer follows, if one bound can stand for it and the others. */
  private boolean close(long tail, long added) {
    long end = log.endOf(tail);
    if (!precedes(tail, added)) {
      return false;
    }
    if (log.bound() == 0 || follows(end, log.bound())) {
      log.setBound(end);
    } else if (!follows(log.bound(), end)) {
      return false;
    }
    log.setLink(tail, CLOSED);
    return true;
  }

  private boolean follows(long point, long earlier) {
    return handoffs.follows(
        run.numbered(PackedPoint.timeline(point)),
        PackedPoint.time(point),
        run.numbered(PackedPoint.timeline(earlier)),
        PackedPoint.time(earlier));
  }

  /** Tails always stay listed. There are fewer of them than are kept. */
  private void retireAllBut(long kept) {
    long first = log.firstListed();
    for (; log.count() - first > kept; first++) {
      if (isTail(first)) {
        log.moveToEnd(first);
      }
    }
    log.retireBefore(first);
  }
}
