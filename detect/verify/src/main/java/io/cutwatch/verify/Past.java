package io.cutwatch.verify;

import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.Set;
import java.util.function.LongFunction;
import java.util.function.LongPredicate;
import org.agrona.collections.Long2LongHashMap;

/** The causal past of some points, as a Lamport time for each history. */
final class Past {
  private record Point(long history, long time) {}

  private final LongFunction<Moments> histories;
  private final Long2LongHashMap reached = new Long2LongHashMap(0);
  private final Map<Long, Long> damagedAt = new HashMap<>();
  private final Map<Long, Long> untaintedUpTo = new HashMap<>();
  private final Queue<Point> unread =
      new PriorityQueue<>(Comparator.comparingLong(Point::time).reversed());
  private long hiddenUpTo;

  /**
   * The past has only the points, a Lamport time for each of some histories, until it is told to
   * read.
   */
  Past(LongFunction<Moments> histories, Map<Long, Long> points) {
    this.histories = histories;
    points.forEach(this::raise);
  }

  /** Reads only the points' own histories, which is enough for vector stamps. */
  Past readPoints() {
    List.copyOf(unread).forEach(this::read);
    return this;
  }

  Past readAll() {
    return readUntil(history -> false);
  }

  /** Reads just enough to tell how much it has of these histories. */
  Past readFor(Collection<Long> wanted) {
    Set<Long> unsettled = new HashSet<>(wanted);
    return readUntil(history -> unsettled.remove(history) && unsettled.isEmpty());
  }

  /**
   * Latest first. A record has heard only what is older than itself, so nothing can raise a history
   * once its turn has come, and each is read once.
   */
  private Past readUntil(LongPredicate isLast) {
    for (Point point = unread.poll(); point != null; point = unread.poll()) {
      if (point.time == reached(point.history)) {
        if (isLast.test(point.history)) {
          break;
        }
        read(point);
      }
    }
    return this;
  }

  private void read(Point point) {
    Moments history = histories.apply(point.history);
    Moment moment = history.at(point.time);
    for (int peer = 0; peer < moment.heard.length; peer++) {
      if (moment.heard[peer] > 0) {
        raise(history.tape.peers.getLong(peer), moment.heard[peer]);
      }
    }
    hiddenUpTo = Math.max(hiddenUpTo, moment.missingUpTo - 1);
    untaintedUpTo.put(point.history, moment.untaintedUpTo);
    if (moment.damagedAt > 0) {
      damagedAt.put(point.history, moment.damagedAt);
    }
  }

  private void raise(long history, long time) {
    if (time > reached(history)) {
      reached.put(history, time);
      unread.add(new Point(history, time));
    }
  }

  /** The latest time of the history that is known to be in this past. */
  long reached(long history) {
    return reached.get(history);
  }

  /** With direct stamps, missing records may bring any history up to this time into this past. */
  long hiddenUpTo() {
    return hiddenUpTo;
  }

  /**
   * For each history, the time of the latest event that is, or may be, an unreadable stamp. A
   * missing one is not if an untainted point has it in its past.
   */
  Map<Long, Long> damage() {
    Past untainted = new Past(histories, untaintedUpTo).readAll();
    Map<Long, Long> damage = new HashMap<>(damagedAt);
    damage.entrySet().removeIf(at -> untainted.reached(at.getKey()) >= at.getValue());
    return damage;
  }
}
