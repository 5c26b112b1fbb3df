package io.cutwatch.checker.match.holds;

import static io.cutwatch.checker.match.holds.KeyRows.BOUND;
import static io.cutwatch.checker.match.holds.KeyRows.DEADLINE;
import static io.cutwatch.checker.match.holds.KeyRows.END;
import static io.cutwatch.checker.match.holds.KeyRows.EXPIRED;
import static io.cutwatch.checker.match.holds.KeyRows.LATEST;
import static io.cutwatch.checker.match.holds.KeyRows.NO_DEADLINE;
import static io.cutwatch.checker.match.holds.KeyRows.START;

import io.cutwatch.checker.causality.Cone;
import io.cutwatch.checker.index.PackedPoint;
import io.cutwatch.checker.match.elimination.WatchContext;
import io.cutwatch.checker.match.keys.Newcomer;
import io.cutwatch.checker.scratch.Scratch;
import java.util.function.IntConsumer;
import org.agrona.collections.LongHashSet;

/**
 * Links the holds of the selected key into chains, in which each ends before the next begins. A
 * match has at most one hold of a chain, so there is none while they are fewer than its count. A
 * process may have any number of the holds.
 */
final class Chains {
  private static final int NO_TAIL = -1;
  private static final int FEW_TAILS = 2;
  private static final int TURNS_BACK = 8;
  private static final int MAX_QUICK_REACH = 4;
  private static final int MAX_DEPTH = 256;
  private static final int MAX_QUESTIONS = 16_384;

  /** While another chain would do no harm. */
  private static final int MAX_IDLE_QUESTIONS = 2;

  private final WatchContext watch;
  private final KeyRows row;
  private final EndedHolds ended;
  private final Newcomer newcomer;
  private final Scratch scratch;
  private final int count;
  private final IntConsumer outlived;
  private final LongHashSet visited = new LongHashSet();
  private int questionsLeft;
  private int usedTail;

  /** How far back in a chain, and how long, a path may be. */
  private int reach = MAX_DEPTH;

  /** It tells {@code outlived} of a tail that the newcomer follows on the wall clock alone. */
  Chains(
      WatchContext watch,
      KeyRows row,
      EndedHolds ended,
      Newcomer newcomer,
      int count,
      IntConsumer outlived) {
    this.outlived = outlived;
    this.watch = watch;
    this.row = row;
    this.ended = ended;
    this.newcomer = newcomer;
    this.count = count;
    scratch = watch.shard().scratch();
  }

  /**
   * Returns the tail that the newcomer, which starts at this point, is to replace. A new chain's
   * has no {@link KeyRows#LATEST}.
   */
  int place(long start) {
    dropOutdated();
    boolean hasRoom = row.tails() + 1 < count;
    questionsLeft = hasRoom ? MAX_IDLE_QUESTIONS : MAX_QUESTIONS;
    int tail = tailBefore(start);
    if (tail == NO_TAIL && !hasRoom && setAsideTheDead()) {
      tail = tailBefore(start);
    }
    if (tail == NO_TAIL && count > 2 && countedTails() + 1 >= count) {
      tail = relink(start);
    }
    return tail == NO_TAIL ? addChain() : tail;
  }

  /** Returns the tail of a new chain, which is a right place for any hold. */
  int addChain() {
    int tail = row.addTail();
    row.set(tail, LATEST, EndedHolds.NONE);
    row.set(tail, DEADLINE, NO_DEADLINE);
    return tail;
  }

  /** Once the newcomer is a tail: whether it is in no set of enough holds that overlap. */
  boolean areTooFew() {
    long bound = row.get(BOUND);
    if (bound != 0 && ended.isBelowFloor(PackedPoint.timeline(bound), PackedPoint.time(bound))) {
      row.set(BOUND, 0);
    } else if (bound != 0 && !newcomer.follows(bound)) {
      return false;
    }
    for (int tail = row.tails() - 1; tail >= 0 && row.tails() >= count; tail--) {
      if (!row.isOpen(tail) && newcomer.follows(endOf(tail)) && raiseBound(endOf(tail))) {
        row.removeTail(tail);
      }
    }
    long expired = row.get(EXPIRED);
    return (row.tails() < count || countedTails() < count)
        && (expired == NO_DEADLINE || newcomer.isPast(expired));
  }

  private boolean raiseBound(long end) {
    long bound = row.get(BOUND);
    if (bound == 0 || follows(end, bound)) {
      row.set(BOUND, end);
      return true;
    }
    return follows(bound, end);
  }

  private void dropOutdated() {
    boolean expires = watch.limits().setDeadlines();
    for (int tail = row.tails() - 1; expires && tail >= 0; tail--) {
      if (!row.isOpen(tail) && expire(row.get(tail, DEADLINE))) {
        outlived.accept(tail);
        row.removeTail(tail);
      }
    }
    dropBelowFloor();
  }

  void dropBelowFloor() {
    for (int tail = row.tails() - 1; tail >= 0 && !watch.origin().base().isEmpty(); tail--) {
      if (!row.isOpen(tail) && ended.isBelowFloor(row.timeline(tail), row.get(tail, END))) {
        row.removeTail(tail);
      }
    }
  }

  private boolean expire(long deadline) {
    boolean past = newcomer.isPast(deadline);
    if (past) {
      row.set(EXPIRED, Math.max(row.get(EXPIRED), deadline));
    }
    return past;
  }

  /** Nobody may have heard of the last holds of a life, so their chains go on from before them. */
  private boolean setAsideTheDead() {
    boolean any = false;
    for (int tail = row.tails() - 1; tail >= 0; tail--) {
      boolean excused = isExcused(tail);
      if (excused) {
        outlived.accept(tail);
      }
      if (excused && ended.has(row.get(tail, LATEST))) {
        int rest = row.addTail();
        row.set(rest, DEADLINE, row.get(tail, DEADLINE));
        endWith(rest, row.get(tail, LATEST));
        row.set(tail, LATEST, EndedHolds.NONE);
        any = true;
      }
    }
    for (int tail = row.tails() - 1; tail >= 0; tail--) {
      any |= dropExpiredLives(tail);
    }
    return any;
  }

  private boolean dropExpiredLives(int tail) {
    boolean any = false;
    while (!row.isOpen(tail) && expire(newcomer.deadlineOfLife(row.get(tail, START)))) {
      any = true;
      long own = row.get(tail, LATEST);
      long before =
          ended.has(own) ? scratch.get(ended.address(own) + EndedHolds.IN_CHAIN) : EndedHolds.NONE;
      if (!ended.has(before)) {
        row.removeTail(tail);
        break;
      }
      endWith(tail, before);
    }
    return any;
  }

  private void endWith(int tail, long number) {
    long hold = ended.address(number);
    row.set(tail, START, scratch.get(hold + EndedHolds.START));
    row.set(tail, END, scratch.get(hold + EndedHolds.END));
    row.set(tail, LATEST, number);
  }

  /**
   * Whether it is open, but its process has been dead too long, or a scout leaves it to its watch.
   */
  private boolean isExcused(int tail) {
    return row.isOpen(tail)
        && (newcomer.isPast(newcomer.deadlineOfLife(row.get(tail, START)))
            || newcomer.mayHaveHeardEndOf(watch.run().numbered(row.timeline(tail))));
  }

  private int countedTails() {
    int counted = row.tails();
    for (int tail = 0; tail < row.tails() && counted + 1 >= count; tail++) {
      counted -= isExcused(tail) && !ended.has(row.get(tail, LATEST)) ? 1 : 0;
    }
    return counted;
  }

  /** The oldest end is the likeliest to have been heard of, and a yes costs far less than a no. */
  private int tailBefore(long start) {
    int oldest = NO_TAIL;
    int candidates = 0;
    int own = NO_TAIL;
    watch.shard().effort().spend(row.tails());
    for (int tail = 0; tail < row.tails(); tail++) {
      if (row.isOpen(tail)) {
        continue;
      }
      if (newcomer.isHidden(endOf(tail))) {
        return tail;
      }
      own = row.timeline(tail) == PackedPoint.timeline(start) ? tail : own;
      candidates++;
      oldest = oldest == NO_TAIL || row.get(tail, END) < row.get(oldest, END) ? tail : oldest;
    }
    if (candidates > FEW_TAILS
        && watch
            .handoffs()
            .isKnown(
                PackedPoint.timeline(start),
                PackedPoint.time(start),
                row.timeline(oldest),
                row.get(oldest, END))) {
      return oldest;
    }
    int found = candidates > FEW_TAILS ? lookBack() : NO_TAIL;
    found = found == NO_TAIL ? own : found;
    if (found != NO_TAIL || oldest == NO_TAIL) {
      return found;
    }
    return ask(start, endOf(oldest)) ? oldest : anyTailBefore(start, oldest);
  }

  /** One short search from the newcomer serves for all tails. */
  private int lookBack() {
    Cone past = watch.handoffs().cones().of(newcomer.process(), newcomer.start());
    for (int turn = 0; turn < TURNS_BACK && past.explore(reached -> {}); turn++) {
      for (int tail = 0; tail < row.tails(); tail++) {
        if (!row.isOpen(tail)
            && past.reached(watch.run().numbered(row.timeline(tail))) >= row.get(tail, END)) {
          return tail;
        }
      }
    }
    return NO_TAIL;
  }

  private int anyTailBefore(long start, int asked) {
    for (int tail = 0; tail < row.tails(); tail++) {
      if (tail != asked && !row.isOpen(tail) && ask(start, endOf(tail))) {
        return tail;
      }
    }
    return NO_TAIL;
  }

  /** Gives the newcomer the place of a recent hold that can go elsewhere, by an augmenting path. */
  private int relink(long start) {
    long before = EndedHolds.NONE;
    // Most paths are short, and go through the latest holds by a message or two.
    for (reach = 1;
        before == EndedHolds.NONE && reach <= MAX_DEPTH;
        reach = reach < MAX_QUICK_REACH ? reach + 1 : 4 * reach) {
      visited.clear();
      before = vacate(start, reach);
    }
    reach = MAX_DEPTH;
    if (before == EndedHolds.NONE) {
      return NO_TAIL;
    }
    row.set(usedTail, LATEST, before);
    long latest = NO_DEADLINE;
    for (int tail = 0; tail < row.tails(); tail++) {
      latest = Math.max(latest, row.get(tail, DEADLINE));
    }
    for (int tail = 0; tail < row.tails(); tail++) {
      row.set(tail, DEADLINE, latest);
    }
    return usedTail;
  }

  /** Returns a hold before this start whose successor it has moved, or none. */
  private long vacate(long start, int moves) {
    for (int tail = 0; tail < row.tails() && questionsLeft > 0 && moves > 0; tail++) {
      long successor = row.get(tail, START);
      long link = row.address(tail, LATEST);
      for (int depth = 0; depth <= reach && ended.has(scratch.get(link)); depth++) {
        long number = scratch.get(link);
        long hold = ended.address(number);
        long own = scratch.get(hold + EndedHolds.START);
        long end = PackedPoint.of(PackedPoint.timeline(own), scratch.get(hold + EndedHolds.END));
        // An earlier hold's successor could go only where this one's can.
        if (visited.contains(number)) {
          break;
        }
        if (own != successor && ask(start, end)) {
          visited.add(number);
          if (move(successor, link, moves - 1)) {
            return number;
          }
          break;
        }
        successor = own;
        link = hold + EndedHolds.IN_CHAIN;
      }
    }
    return EndedHolds.NONE;
  }

  private boolean move(long start, long link, int moves) {
    usedTail = anyTailBefore(start, NO_TAIL);
    long before = usedTail == NO_TAIL ? vacate(start, moves) : row.get(usedTail, LATEST);
    if (before != EndedHolds.NONE) {
      scratch.set(link, before);
    }
    return before != EndedHolds.NONE;
  }

  private long endOf(int tail) {
    return PackedPoint.of(row.timeline(tail), row.get(tail, END));
  }

  private boolean ask(long start, long end) {
    return PackedPoint.time(end) <= PackedPoint.time(start)
        && questionsLeft-- > 0
        && (reach > MAX_QUICK_REACH ? follows(start, end) : plainlyFollows(start, end));
  }

  private boolean plainlyFollows(long point, long earlier) {
    return watch
        .handoffs()
        .plainlyFollows(
            watch.run().numbered(PackedPoint.timeline(point)),
            PackedPoint.time(point),
            watch.run().numbered(PackedPoint.timeline(earlier)),
            PackedPoint.time(earlier));
  }

  private boolean follows(long point, long earlier) {
    return watch
        .handoffs()
        .follows(
            PackedPoint.timeline(point),
            PackedPoint.time(point),
            PackedPoint.timeline(earlier),
            PackedPoint.time(earlier));
  }
}
