package io.cutwatch.checker.match.keys;

import io.cutwatch.checker.causality.Cone;
import io.cutwatch.checker.causality.Handoffs;
import io.cutwatch.checker.index.Effort;
import io.cutwatch.checker.index.PackedPoint;
import io.cutwatch.checker.index.RunIndex;
import io.cutwatch.checker.index.Timeline;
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

  /** So many holds stay listed besides two for each chain, so that tails seldom have to move. */
  private static final int SPARE_LISTED = 8;

  private static final long NONE = -1;
  private static final int FEW_TAILS = 2;
  private static final int TURNS_BACK = 8;
  private static final int MAX_QUICK_MOVES = 8;
  private static final int MAX_MOVES = 256;
  private static final int REACH_PER_CHAIN = 16;

  /** To avoid the chain that is one too many, after which rises go to the join. */
  private static final int MAX_QUESTIONS = 16_384;

  /** For each holder that a match needs, while there are too many chains already. */
  private static final int CROWDED_QUESTIONS = 32;

  /** For a place while another chain would do no harm, and for closing, which can wait. */
  private static final int MAX_IDLE_QUESTIONS = 2;

  /** Where no chain is to spare, every relinking fails. So much other work comes between two. */
  private static final int REST_PER_WASTED = 2;

  private final RunIndex run;
  private final Effort effort;
  private final Handoffs handoffs;
  private final HoldLog log;
  private final Newcomer newcomer;

  /** The tails that have ended. The first is the newcomer's own, or else has the oldest end. */
  private final LongArrayList endedTails = new LongArrayList();

  private final BitSet visited = new BitSet();
  private int questionsLeft;

  /** The oldest hold that a path may go through. Retired holds keep their links. */
  private long firstInReach;

  /** Whether a question is given up unless its yes is quick to show. */
  private boolean quick;

  /** The shard's effort from which relinking is tried again. */
  private long relinkFrom;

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
    long before = endedTails.size() > FEW_TAILS ? lookBack() : NONE;
    before = before == NONE ? findPlace(added, chains, holders) : before;
    if (before == NONE && chains + 1 >= holders && log.expireLives()) {
      chains = findTails() - 1;
      before = findPlace(added, chains, holders);
    }
    if (before == NONE) {
      chains += chains + 1 == holders && joinTwoChains(holders) ? 0 : 1;
      log.setHead(added, true);
    } else {
      if (isTail(before)) {
        long end = log.endOf(before);
        newcomer.missed(group, PackedPoint.timeline(end), PackedPoint.time(end));
      }
      link(before, added);
    }
    boolean followsBound = log.isBoundPassed();
    questionsLeft = MAX_IDLE_QUESTIONS;
    for (int i = 0; followsBound && chains >= holders && i < endedTails.size(); i++) {
      long tail = endedTails.getLong(i);
      chains -= isTail(tail) && precedes(tail, added) && close(tail) ? 1 : 0;
    }
    // With far too many, the holders really overlap, and each search would fail.
    boolean nearlyFewEnough = chains >= holders && chains < 2 * holders;
    if (followsBound && nearlyFewEnough && before != NONE && closeByRelinking(added, holders)) {
      chains--;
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
   * would get a costly no for every one whose end is still on its way.
   */
  private long lookBack() {
    Cone past = handoffs.cones().of(newcomer.process(), newcomer.start());
    for (int turn = 0; turn < TURNS_BACK && past.explore(found -> {}); turn++) {
      for (int i = 0; i < endedTails.size(); i++) {
        long end = log.endOf(endedTails.getLong(i));
        if (past.reached(run.numbered(PackedPoint.timeline(end))) >= PackedPoint.time(end)) {
          return endedTails.getLong(i);
        }
      }
    }
    return NONE;
  }

  /** Returns a hold that the newcomer can go after, or none. */
  private long findPlace(long added, int chains, int holders) {
    if (chains + 1 < holders) {
      questionsLeft = MAX_IDLE_QUESTIONS;
      return search(added, log.firstListed(), MAX_MOVES);
    }
    questionsLeft = chains < holders ? MAX_QUESTIONS : questionsWhileCrowded(holders);
    long oldest = oldestInReach(holders);
    long before = searchQuickly(added, oldest, holders);
    return before == NONE ? search(added, oldest, MAX_MOVES) : before;
  }

  private long oldestInReach(int holders) {
    return Math.max(0, log.count() - Math.min(HoldLog.MAX_LISTED, REACH_PER_CHAIN * holders));
  }

  /** While there was room, chains were begun with hardly a search. This makes up for one. */
  private boolean joinTwoChains(int holders) {
    firstInReach = oldestInReach(holders);
    // What one head's search could not move, no other's can.
    visited.clear();
    for (long head = log.count() - 1; head >= firstInReach && !endedTails.isEmpty(); head--) {
      long before = questionsLeft > 0 && log.isHead(head) ? vacate(head, MAX_MOVES) : NONE;
      if (before != NONE) {
        link(before, head);
        log.setHead(head, false);
        return true;
      }
    }
    return false;
  }

  /**
   * Newcomers keep all chains of a busy key going, though fewer would do, so none follows a second
   * tail by chance. A second augmenting path frees one.
   */
  private boolean closeByRelinking(long added, int holders) {
    long spentBefore = effort.total();
    if (spentBefore < relinkFrom) {
      return false;
    }
    findTails();
    questionsLeft = questionsWhileCrowded(holders);
    long freed = searchQuickly(added, log.firstListed(), holders);
    if (freed == NONE) {
      relinkFrom = effort.total() + REST_PER_WASTED * (effort.total() - spentBefore);
      return false;
    }
    log.setLink(freed, TAIL);
    return close(freed);
  }

  private static int questionsWhileCrowded(int holders) {
    return Math.min(MAX_QUESTIONS, CROWDED_QUESTIONS * holders);
  }

  /** Most paths are short, and go through the latest holds by a message or two. */
  private long searchQuickly(long added, long oldest, int holders) {
    long before = NONE;
    quick = true;
    for (int moves = 1; before == NONE && moves <= MAX_QUICK_MOVES; moves++) {
      before = search(added, Math.max(oldest, log.count() - (moves + 2L) * holders), moves);
    }
    quick = false;
    return before;
  }

  private long search(long added, long oldest, int moves) {
    firstInReach = oldest;
    visited.clear();
    return endedTails.isEmpty() ? NONE : vacate(added, moves);
  }

  /**
   * Returns a hold before this one that is a tail, or whose successor it has moved, with at most so
   * many moves in all. The caller must set its link. If it returns none, nothing has changed.
   */
  private long vacate(long hold, int moves) {
    for (int i = 0; i < endedTails.size(); i++) {
      if (precedes(endedTails.getLong(i), hold)) {
        return endedTails.getLong(i);
      }
    }
    long first = moves > 0 ? firstInReach : log.count();
    for (long other = log.count() - 1; other >= first && questionsLeft > 0; other--) {
      effort.spend(1);
      long next = other + log.link(other) - LINKED;
      boolean movable = log.link(other) > CLOSED && next >= first && log.startOf(next) != 0;
      if (!movable || next == hold || visited.get((int) (other - first))) {
        continue;
      }
      if (visited.get((int) (next - first))) {
        // Its successor could go only where a later one of the chain can.
        visited.set((int) (other - first));
      } else if (precedes(other, hold)) {
        visited.set((int) (other - first));
        long before = vacate(next, moves - 1);
        if (before != NONE) {
          link(before, next);
          return other;
        }
      }
    }
    return NONE;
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
  private boolean close(long tail) {
    long end = log.endOf(tail);
    if (log.bound() == 0 || follows(end, log.bound())) {
      log.setBound(end);
    } else if (!follows(log.bound(), end)) {
      return false;
    }
    log.setLink(tail, CLOSED);
    return true;
  }

  private boolean follows(long point, long earlier) {
    Timeline from = run.numbered(PackedPoint.timeline(point));
    Timeline target = run.numbered(PackedPoint.timeline(earlier));
    return quick
        ? handoffs.plainlyFollows(from, PackedPoint.time(point), target, PackedPoint.time(earlier))
        : handoffs.follows(from, PackedPoint.time(point), target, PackedPoint.time(earlier));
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
