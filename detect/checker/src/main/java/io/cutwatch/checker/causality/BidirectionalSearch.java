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
  private static final int MAX_TURN_RECORDS = 48;
  private static final int TURN_EFFORT = 30;
  private static final long MAX_SPAN = 1L << 40;

  private static final int BACK = 0;
  private static final int FORTH = 1;

  private final RunIndex run;
  private final Frontier frontier;
  private final Effort effort;
  private final Agenda backward = new Agenda();
  private final Agenda forward = new Agenda();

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

  private long base;
  private long earliest;
  private long latest;
  private int maxTurns;

  BidirectionalSearch(RunIndex run, Effort effort) {
    this.run = run;
    this.effort = effort;
    frontier = run.frontier();
  }

  /**
   * A time of the target, at least {@code least}, that is in the past of the point; or else {@link
   * #NONE} or {@link #GAVE_UP}.
   */
  long find(Timeline from, long time, Timeline target, long least) {
    begin(Math.max(least, time - MAX_SPAN), time);
    long span = latest - earliest;
    marks[2 * from.number() + BACK] = base + span;
    marks[2 * target.number() + FORTH] = base + span;
    origins[target.number()] = 0;
    backward.add(span, false, from.number());
    forward.add(span, false, target.number());
    for (int turn = 0; turn < maxTurns; turn++) {
      int records = Math.min(MAX_TURN_RECORDS, FIRST_TURN_RECORDS << Math.min(turn, 3));
      effort.spend(2L * (TURN_EFFORT + records));
      if (!backward.advance(marks, BACK, base)) {
        return earliest == least ? NONE : GAVE_UP;
      }
      long found = stepBack(records);
      if (found == 0 && forward.advance(marks, FORTH, base)) {
        found = stepForth(records);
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
      marks = new long[2 * origins.length];
      maxTurns = 32 + 2 * (int) Math.sqrt(timelines);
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

  /** Returns the time that was sought if the sides have met, or else 0. */
  private long stepBack(int records) {
    int timeline = backward.timeline();
    long time = Math.min(earliest + backward.room(), frontier.known(timeline));
    if (time <= earliest) {
      return 0;
    }
    ReceiveWindow receives = run.numbered(timeline).receivesBy(time);
    long next = receives.lastBy(time);
    for (long stop = Math.max(receives.first(), next - records); next > stop; next--) {
      long heard = receives.heard(next);
      int sender = Heard.timeline(heard);
      long room = Heard.time(heard) - earliest;
      if (base + room > marks[2 * sender + BACK] && room >= 0) {
        if (meets(room, marks[2 * sender + FORTH])) {
          return origins[sender] == 0 ? Heard.time(heard) : origins[sender];
        }
        marks[2 * sender + BACK] = base + room;
        backward.add(room, false, sender);
      }
    }
    if (receives.time(next) > earliest) {
      backward.add(receives.time(next) - earliest, true, timeline);
    }
    return 0;
  }

  private long stepForth(int records) {
    int timeline = forward.timeline();
    long time = latest - (marks[2 * timeline + FORTH] - base);
    Hearers hearers = frontier.hearers(timeline);
    long next = forward.isResumed() ? nextHearers[timeline] : hearers.firstFrom(time);
    boolean inTime = false;
    for (long stop = Math.min(hearers.end(), next + records); next < stop; next++) {
      long sentAt = hearers.sentAt(next);
      long room = latest - hearers.receivedAt(next);
      int receiver = hearers.receiver(next);
      inTime |= room >= 0;
      if (base + room > marks[2 * receiver + FORTH] && (room | (sentAt - time)) >= 0) {
        long origin = origins[timeline] == 0 ? sentAt : origins[timeline];
        if (meets(room, marks[2 * receiver + BACK])) {
          return origin;
        }
        origins[receiver] = origin;
        marks[2 * receiver + FORTH] = base + room;
        forward.add(room, false, receiver);
      }
    }
    if (next < hearers.end() && (inTime || hearers.latestAt(next) < latest)) {
      nextHearers[timeline] = next;
      forward.add(Math.max(0, latest - hearers.latestAt(next)), true, timeline);
    }
    return 0;
  }

  /** Whether a point with this room and the other side's best point on its process are in order. */
  private boolean meets(long room, long otherMark) {
    return otherMark >= base && room + (otherMark - base) >= latest - earliest;
  }

  /** The points from which one side has yet to search: a heap, with the most room on top. */
  private static final class Agenda {
    private static final int TIMELINE_BITS = Long.numberOfTrailingZeros(Heard.MAX_TIMELINES);
    private static final long RESUMED = 1L << TIMELINE_BITS;

    private long[] heap = new long[64];
    private int size;
    private long current;

    void clear() {
      size = 0;
    }

    /** {@code resumed}: an earlier turn stopped here. */
    void add(long room, boolean resumed, int timeline) {
      if (size == heap.length) {
        heap = Arrays.copyOf(heap, 2 * size);
      }
      raise(size++, room << (TIMELINE_BITS + 1) | (resumed ? RESUMED : 0) | timeline);
    }

    /** Takes the best point that no better one on its process has replaced, if there is any. */
    boolean advance(long[] marks, int side, long base) {
      while (size > 0) {
        removeTop();
        if (isResumed() || marks[2 * timeline() + side] == base + room()) {
          return true;
        }
      }
      return false;
    }

    int timeline() {
      return (int) (current & (RESUMED - 1));
    }

    long room() {
      return current >>> (TIMELINE_BITS + 1);
    }

    boolean isResumed() {
      return (current & RESUMED) != 0;
    }

    private void removeTop() {
      current = heap[0];
      int last = --size;
      int hole = 0;
      for (int child = 1; child < last; child = 2 * hole + 1) {
        child += (int) ((heap[child] - heap[child + 1]) >>> (Long.SIZE - 1));
        heap[hole] = heap[child];
        hole = child;
      }
      if (hole < last) {
        raise(hole, heap[last]);
      }
    }

    private void raise(int from, long entry) {
      int hole = from;
      for (; hole > 0 && heap[(hole - 1) >> 1] < entry; hole = (hole - 1) >> 1) {
        heap[hole] = heap[(hole - 1) >> 1];
      }
      heap[hole] = entry;
    }
  }
}
