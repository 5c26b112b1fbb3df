package io.cutwatch.checker.causality;

import io.cutwatch.checker.index.Effort;
import io.cutwatch.checker.index.Frontier;
import io.cutwatch.checker.index.Heard;
import io.cutwatch.checker.index.Hearers;
import io.cutwatch.checker.index.ReceiveWindow;
import io.cutwatch.checker.index.RunIndex;
import io.cutwatch.checker.index.Timeline;
import java.util.Arrays;

/**
 * Looks for a chain of {@code direct} stamps from an earlier point to a later one, from both ends
 * at once: forwards through those who heard of the earlier, and backwards through what the later
 * had heard. It succeeds when both sides have reached one process, in the right order.
 *
 * <p>Two random sets among n processes meet when each has about the square root of n, where a
 * search from one end must reach nearly all n. So its cost depends little on the length of the
 * chain, or on how long each hop was queued.
 */
final class BidirectionalSearch {
  /** The records read so far hold no such chain. */
  static final long NONE = -1;

  /** It found no chain, but there may be one. */
  static final long GAVE_UP = 0;

  private static final int FIRST_TURN_RECORDS = 8;
  private static final int MAX_TURN_RECORDS = 96;
  private static final int RECORDS_PER_NEW_PROCESS = 16;
  private static final int TURN_EFFORT = 30;
  private static final long MAX_SPAN = 1L << 40;

  private static final int BACK = 0;
  private static final int FORTH = 1;

  private final RunIndex run;
  private final Frontier frontier;
  private final Effort effort;

  // The points from which each side has yet to search, by room. A mark says that a turn stopped
  // there.
  private final PointHeap backward = new PointHeap();
  private final PointHeap forward = new PointHeap();

  /**
   * For each timeline and side, {@link #base} plus the <em>room</em> of the best point found: its
   * distance in time from the far end. Raising the base forgets them all.
   */
  private long[] marks = {};

  /**
   * For each timeline on the forward side, the time of the earlier process that it had heard of.
   */
  private long[] origins = {};

  /** For each timeline on the forward side, the entry of its hearers at which to go on. */
  private long[] nextHearers = {};

  /** For each timeline on the backward side, the time at which to go on. */
  private long[] nextTimes = {};

  private long base;
  private long earliest;
  private long latest;
  private int maxTurns;

  /** No hearer has been missed so far. */
  private boolean forwardIsWhole;

  BidirectionalSearch(RunIndex run, Effort effort) {
    this.run = run;
    this.effort = effort;
    frontier = run.frontier();
  }

  /**
   * A time of the target, at least {@code least}, that is in the past of the point; or else {@link
   * #NONE} or {@link #GAVE_UP}.
   */
  long find(Timeline from, long time, Timeline target, long least, int mostTurns) {
    begin(Math.max(least, time - MAX_SPAN), time);
    long span = latest - earliest;
    forwardIsWhole = earliest == least;
    marks[2 * from.number() + BACK] = base + span;
    marks[2 * target.number() + FORTH] = base + span;
    origins[target.number()] = 0;
    backward.add(span, false, from.number());
    forward.add(span, false, target.number());
    for (int turn = 0; turn < Math.min(mostTurns, maxTurns); turn++) {
      int records = Math.min(MAX_TURN_RECORDS, FIRST_TURN_RECORDS << Math.min(2 * turn, 4));
      effort.spend(2L * (TURN_EFFORT + records));
      if (!hasNext(backward, BACK)) {
        return earliest == least ? NONE : GAVE_UP;
      }
      long found = stepBack(records);
      if (found == 0 && hasNext(forward, FORTH)) {
        found = stepForth(records);
      } else if (found == 0 && forwardIsWhole) {
        return NONE;
      }
      if (found > 0) {
        return found;
      }
    }
    return GAVE_UP;
  }

  private void begin(long earliestTime, long latestTime) {
    int timelines = run.all().size();
    if (timelines > origins.length) {
      origins = new long[timelines + timelines / 4];
      nextHearers = new long[origins.length];
      nextTimes = new long[origins.length];
      marks = new long[2 * origins.length];
      maxTurns = 24 + (int) Math.sqrt(timelines);
    }
    base += latest - earliest + 1;
    if (base > Long.MAX_VALUE / 4) {
      Arrays.fill(marks, 0);
      base = 1;
    }
    earliest = earliestTime;
    latest = latestTime;
    backward.clear();
    forward.clear();
  }

  /** Drops the points that a better one on their process has replaced. */
  private boolean hasNext(PointHeap points, int side) {
    while (!points.isEmpty()
        && !points.isTopMarked()
        && marks[2 * points.topTimeline() + side] != base + points.topRank()) {
      points.removeTop();
    }
    return !points.isEmpty();
  }

  /**
   * Going on in one history is far cheaper than starting on another, so it keeps its rank while it
   * brings new processes. After that it loses it fast, or a busy pair would take every turn.
   */
  private static long rankToGoOn(long rank, long room, int newProcesses, int records) {
    return RECORDS_PER_NEW_PROCESS * newProcesses >= records ? rank : Math.min(rank, room) / 2;
  }

  /** Returns the time that was sought if the sides have met, or else 0. */
  private long stepBack(int records) {
    int timeline = backward.topTimeline();
    long rank = backward.topRank();
    long time =
        backward.isTopMarked()
            ? nextTimes[timeline]
            : Math.min(earliest + rank, frontier.known(timeline));
    backward.removeTop();
    if (time <= earliest) {
      return 0;
    }
    ReceiveWindow receives = frontier.receives(timeline);
    long next = receives.lastBy(time);
    if (next <= receives.first()) {
      receives = run.numbered(timeline).receivesBy(time);
      next = receives.lastBy(time);
    }
    int newProcesses = 0;
    for (long stop = Math.max(receives.first(), next - records); next > stop; next--) {
      long heard = receives.heard(next);
      int sender = Heard.timeline(heard);
      long room = Heard.time(heard) - earliest;
      if (base + room > marks[2 * sender + BACK] && room >= 0) {
        if (meets(room, marks[2 * sender + FORTH])) {
          return origins[sender] == 0 ? Heard.time(heard) : origins[sender];
        }
        newProcesses += marks[2 * sender + BACK] < base ? 1 : 0;
        marks[2 * sender + BACK] = base + room;
        backward.add(room, false, sender);
      }
    }
    nextTimes[timeline] = receives.time(next);
    if (receives.time(next) > earliest) {
      long room = receives.time(next) - earliest;
      backward.add(rankToGoOn(rank, room, newProcesses, records), true, timeline);
    }
    return 0;
  }

  private long stepForth(int records) {
    int timeline = forward.topTimeline();
    long rank = forward.topRank();
    long time = latest - (marks[2 * timeline + FORTH] - base);
    Hearers hearers = frontier.hearers(timeline);
    long next = forward.isTopMarked() ? nextHearers[timeline] : hearers.firstFrom(time);
    forward.removeTop();
    int newProcesses = 0;
    forwardIsWhole &= hearers.isWholeFrom(time);
    for (long stop = Math.min(hearers.end(), next + records); next < stop; next++) {
      long sentAt = hearers.sentAt(next);
      long room = latest - hearers.receivedAt(next);
      int receiver = hearers.receiver(next);
      if (base + room > marks[2 * receiver + FORTH] && (room | (sentAt - time)) >= 0) {
        long origin = origins[timeline] == 0 ? sentAt : origins[timeline];
        if (meets(room, marks[2 * receiver + BACK])) {
          return origin;
        }
        newProcesses += marks[2 * receiver + FORTH] < base ? 1 : 0;
        origins[receiver] = origin;
        marks[2 * receiver + FORTH] = base + room;
        forward.add(room, false, receiver);
      }
    }
    if (next < hearers.end()) {
      nextHearers[timeline] = next;
      long room = Math.max(0, latest - hearers.latestAt(next));
      forward.add(rankToGoOn(rank, room, newProcesses, records), true, timeline);
    }
    return 0;
  }

  /** Whether a point with this room and the other side's best point on its process are in order. */
  private boolean meets(long room, long otherMark) {
    return otherMark >= base && room + (otherMark - base) >= latest - earliest;
  }
}
