package io.cutwatch.verify;

import java.util.Collection;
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
  /** An event that is a doubt or, if it has no wall time, a missing one that may be. */
  record Doubt(long history, long time, long wall) {}

  /** Finding the floor takes a look at each history that is wanted. */
  private static final int WANTED_PER_TURN = 2;

  /** The latest comes first. */
  private record Point(long history, long time) implements Comparable<Point> {
    @Override
    public int compareTo(Point other) {
      return Long.compare(other.time, time);
    }
  }

  private final LongFunction<Moments> histories;
  private final Long2LongHashMap reached = new Long2LongHashMap(0);
  private final Map<Long, Doubt> doubts = new HashMap<>();
  private final Long2LongHashMap missingUpTo = new Long2LongHashMap(-1);
  private final Map<Long, Long> untaintedUpTo = new HashMap<>();
  private final Queue<Point> unread = new PriorityQueue<>();
  private long hiddenUpTo;

  /** No earlier point would have its turn. Most of what a process has ever heard is earlier. */
  private long floor = 1;

  private int turnsToNextFloor;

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

  /** Reads just enough to tell how much it has of these histories, and of no others. */
  Past readFor(Collection<Long> wanted) {
    Set<Long> unsettled = new HashSet<>(wanted);
    return readUntil(
        history -> {
          boolean isLast = unsettled.remove(history) && unsettled.isEmpty();
          if (--turnsToNextFloor <= 0) {
            floor = Math.max(1, unsettled.stream().mapToLong(this::reached).min().orElse(0));
            turnsToNextFloor = unsettled.size() / WANTED_PER_TURN;
          }
          return isLast;
        });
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
    if (floor > 1 && readRecent(history, point)) {
      return;
    }
    Moment moment = history.at(point.time);
    for (int peer = 0; peer < moment.heard.length; peer++) {
      if (moment.heard[peer] >= floor) {
        raise(history.tape.peers.getLong(peer), moment.heard[peer]);
      }
    }
    noteMissing(point, moment.missingUpTo);
    untaintedUpTo.put(point.history, moment.untaintedUpTo);
    if (moment.doubtAt > 0) {
      doubts.put(point.history, new Doubt(point.history, moment.doubtAt, moment.doubtWall));
    }
  }

  /** Only {@link #readFor} has a floor, and nobody asks that for doubts. */
  private boolean readRecent(Moments history, Point point) {
    long missing =
        history.replayRecent(
            floor,
            point.time,
            (peer, heardAt, sentAt) -> raise(history.tape.peers.getLong(peer), sentAt));
    if (missing != Moments.NOT_AT_HAND) {
      noteMissing(point, missing);
    }
    return missing != Moments.NOT_AT_HAND;
  }

  private void noteMissing(Point point, long upTo) {
    hiddenUpTo = Math.max(hiddenUpTo, upTo - 1);
    missingUpTo.put(point.history, upTo);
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

  /** Whether the other past has each of this one's missing records that come after this time. */
  boolean lacksOnlyWhatIsIn(Past other, long after) {
    return missingUpTo.entrySet().stream()
        .allMatch(last -> last.getValue() <= Math.max(after, other.reached(last.getKey())));
  }

  /** The latest of each history. A missing event is none if an untainted point follows it. */
  List<Doubt> doubts() {
    Past untainted = new Past(histories, untaintedUpTo).readAll();
    return doubts.values().stream().filter(doubt -> !untainted.has(doubt)).toList();
  }

  boolean has(Doubt doubt) {
    return reached(doubt.history) >= doubt.time;
  }
}
