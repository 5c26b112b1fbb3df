package io.cutwatch.checker.causality;

import io.cutwatch.checker.index.Effort;
import io.cutwatch.checker.index.Frontier;
import io.cutwatch.checker.index.Hearers;
import io.cutwatch.checker.index.PackedPoint;
import io.cutwatch.checker.index.PointHeap;
import io.cutwatch.checker.index.Receives;
import io.cutwatch.checker.index.RunIndex;
import java.util.Arrays;
import java.util.function.LongPredicate;

/**
 * Looks for a chain of {@code direct} stamps from an earlier point to a later one, from both ends
 * at once: forwards through those who heard of the earlier, and backwards through what the later
 * had heard. It succeeds when both sides have reached one process, in the right order.
 *
 * <p>Two random sets among n processes meet when each has about the square root of n, where a
 * search from one end must reach nearly all n. So its cost depends little on the length of the
 * chain, or on how long each hop was queued.
 *
 * <p>Both sides rank by the time that is left, so neither gets past a hop that took nearly all of
 * it. A search that does not end at once is therefore joined by a {@link PromptSearch}.
 */
final class BidirectionalSearch {
  /** The records read so far hold no such chain. */
  static final long NONE = -1;

  /** The search found no chain, but there may be one. */
  static final long GAVE_UP = 0;

  private static final int FIRST_TURN_RECORDS = 8;
  private static final int MAX_TURN_RECORDS = 96;
  private static final int RECORDS_PER_NEW_PROCESS = 16;
  private static final int TURN_EFFORT = 30;
  private static final long MAX_SPAN = 1L << 40;

  private static final int SIGN = Long.SIZE - 1;
  private static final int BACK = 0;
  private static final int FORTH = 1;

  private final RunIndex run;
  private final Frontier frontier;
  private final Effort effort;
  private final Receives receives;
  private final Hearers hearers;
  private final PromptSearch prompt;
  private final int turnsBeforePrompt;
  private final LongPredicate isInFuture = this::isInFuture;

  // The points from which each side has yet to search, by room. A mark says that a turn stopped
  // there.
  private final PointHeap backward = new PointHeap();
  private final PointHeap forward = new PointHeap();

  /**
   * For each timeline and side, {@link #base} plus the <em>room</em> of the best point found: its
   * distance in time from the far end. Raising the base forgets them all.
   */
  private long[] marks = {};

  /** For each timeline on the forward side, the row at which to go on. */
  private long[] nextRows = {};

  /** For each timeline on the backward side, the time at which to go on. */
  private long[] nextTimes = {};

  private long base;
  private long earliest;
  private long latest;
  private int target;
  private int maxTurns;

  /** No hearer has been missed so far. */
  private boolean forwardIsWhole;

  BidirectionalSearch(RunIndex run, Effort effort, PromptSearch prompt) {
    this.prompt = prompt;
    turnsBeforePrompt = run.thresholds().shortcuts().turnsBeforePrompt();
    this.run = run;
    this.effort = effort;
    frontier = run.frontier();
    receives = new Receives(run);
    hearers = new Hearers(run);
  }

  /**
   * A time of the target, at least {@code least}, that is in the past of the point; or else {@link
   * #NONE} or {@link #GAVE_UP}.
   */
  long find(int from, long time, int target, long least, int mostTurns) {
    this.target = target;
    begin(Math.max(least, time - MAX_SPAN), time);
    long span = latest - earliest;
    forwardIsWhole = earliest == least;
    marks[2 * from + BACK] = base + span;
    marks[2 * target + FORTH] = base + span;
    backward.add(span, false, from);
    forward.add(span, false, target);
    int firstPromptTurn = prompt.isLeading() ? Math.min(1, turnsBeforePrompt) : turnsBeforePrompt;
    for (int turn = 0; turn < Math.min(mostTurns, maxTurns); turn++) {
      int records = Math.min(MAX_TURN_RECORDS, FIRST_TURN_RECORDS << Math.min(2 * turn, 4));
      effort.spend(2L * (TURN_EFFORT + records));
      if (!hasNext(backward, BACK)) {
        return earliest == least ? NONE : GAVE_UP;
      }
      if (turn == firstPromptTurn) {
        prompt.begin(from, time, earliest);
      }
      long found = turn < firstPromptTurn ? 0 : timeBy(prompt.takeTurn(isInFuture));
      found = found == 0 ? stepBack(records) : found;
      if (found == 0 && hasNext(forward, FORTH)) {
        found = stepForth(records);
      } else if (found == 0 && forwardIsWhole) {
        return NONE;
      }
      if (found > 0) {
        return found;
      }
    }
    boolean isLastChance = mostTurns > maxTurns && maxTurns > firstPromptTurn;
    return isLastChance ? timeBy(prompt.finish(isInFuture)) : GAVE_UP;
  }

  /** Whether the forward side has reached this {@link PackedPoint} word. */
  private boolean isInFuture(long point) {
    return meets(
        PackedPoint.time(point) - earliest, marks[2 * PackedPoint.timeline(point) + FORTH]);
  }

  /** The time of the target that a point in its future shows, or 0 for none. */
  private long timeBy(long point) {
    return point == 0 || PackedPoint.timeline(point) == target ? PackedPoint.time(point) : earliest;
  }

  private void begin(long earliestTime, long latestTime) {
    int timelines = run.all().size();
    if (timelines > nextTimes.length) {
      nextTimes = new long[timelines + timelines / 4];
      nextRows = new long[nextTimes.length];
      marks = new long[2 * nextTimes.length];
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
    points.order();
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
    boolean goesOn = backward.isTopMarked();
    long time = goesOn ? nextTimes[timeline] : Math.min(earliest + rank, frontier.known(timeline));
    backward.removeTop();
    if (time <= earliest) {
      return 0;
    }
    receives.read(timeline, earliest, time, records);
    backward.reserve(receives.size() + 1);
    int newProcesses = 0;
    for (int next = 0; next < receives.size(); next++) {
      long heard = receives.heard(next);
      int sender = PackedPoint.timeline(heard);
      long room = PackedPoint.time(heard) - earliest;
      if (meets(room, marks[2 * sender + FORTH])) {
        return timeBy(heard);
      }
      newProcesses += reach(backward, BACK, sender, room);
    }
    nextTimes[timeline] = receives.rest();
    if (receives.rest() > earliest) {
      long room = receives.rest() - earliest;
      backward.addMarkedLater(rankToGoOn(rank, room, newProcesses, records), timeline);
    }
    return 0;
  }

  private long stepForth(int records) {
    int timeline = forward.topTimeline();
    long rank = forward.topRank();
    long time = latest - (marks[2 * timeline + FORTH] - base);
    if (forward.isTopMarked()) {
      hearers.resume(timeline, nextRows[timeline]);
    } else {
      forwardIsWhole &= hearers.moveTo(timeline, time, latest);
    }
    forward.removeTop();
    int count = hearers.read(records);
    forward.reserve(count + 1);
    int newProcesses = 0;
    for (int next = 0; next < count; next++) {
      long sentAt = hearers.sentAt(next);
      int receiver = hearers.receiver(next);
      // A message that was sent too early leaves no room.
      long room = (latest - hearers.receivedAt(next)) | ((sentAt - time) >> SIGN);
      if (meets(room, marks[2 * receiver + BACK])) {
        return timeline == target ? sentAt : earliest;
      }
      newProcesses += reach(forward, FORTH, receiver, room);
    }
    nextRows[timeline] = hearers.nextRow();
    if (hearers.hasRow()) {
      long room = Math.max(0, latest - hearers.latestSoFar());
      forward.addMarkedLater(rankToGoOn(rank, room, newProcesses, records), timeline);
    }
    return 0;
  }

  /**
   * Keeps a point if it has room, and more than the side's best on its process. Returns 1 if it is
   * the first there, or else 0. It uses signs, since each branch would go both ways at random.
   */
  private int reach(PointHeap points, int side, int timeline, long room) {
    long before = marks[2 * timeline + side] - base;
    long isBetter = ((before - room) & ~room) >> SIGN;
    marks[2 * timeline + side] = base + (before ^ ((before ^ room) & isBetter));
    points.addLaterIf((int) -isBetter, room, timeline);
    return (int) ((isBetter & before) >>> SIGN);
  }

  /**
   * Whether a point with this room and the other side's best point on its process are in order. No
   * room is above the span, so neither one below 0 nor a forgotten mark can make it up.
   */
  private boolean meets(long room, long otherMark) {
    return room + (otherMark - base) >= latest - earliest;
  }
}
