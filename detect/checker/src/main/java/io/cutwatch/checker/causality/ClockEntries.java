package io.cutwatch.checker.causality;

import io.cutwatch.checker.index.Effort;
import io.cutwatch.checker.index.Frontier;
import io.cutwatch.checker.index.Hearers;
import io.cutwatch.checker.index.PackedPoint;
import io.cutwatch.checker.index.PointHeap;
import io.cutwatch.checker.index.RunIndex;
import io.cutwatch.checker.index.Timeline;
import java.util.function.LongConsumer;

/**
 * Works out one entry of a recent point's vector clock, from both ends. It goes back through the
 * other process's events, and grows the future of each until that meets the point's {@link Cone}.
 *
 * <p>Once the future is whole below some time and the cone above it, any chain would have been met
 * on the process where it crosses that time. Two cones of half the depth are far smaller than one
 * of the whole, which in a large run has nearly every process.
 */
public final class ClockEntries {
  /** The cone alone must say: the entry is old, or records that it needs are missing. */
  public static final long UNKNOWN = -1;

  /** After so many events that are not in the past, the steps back double. */
  private static final int SINGLE_STEPS = 6;

  private static final int EVENT_EFFORT = 10;
  private static final int TURN_EFFORT = 50;
  private static final int ROW_EFFORT = 6;
  private static final int HEARERS_AT_ONCE = 128;

  /**
   * Beyond this effort both sides have all the processes that they will get, so meeting half way
   * gains nothing. The cone, which later searches can borrow, then does most of the work.
   */
  private static final int SHORT_SEARCH = 30_000;

  private static final int LONG_SEARCH_PARTS = 16;
  private static final long MAX_SPAN = 1L << 40;

  private final RunIndex run;
  private final Frontier frontier;
  private final Effort effort;
  private final Patience patience;
  private final Hearers hearers;
  private final PointHeap unexpanded = new PointHeap();
  private final LongConsumer meeting = this::meet;

  /** For each timeline, {@link #base} plus how long before the point the future reaches it. */
  private long[] marks = {};

  private long base = 1;
  private long point;
  private long forwardEffort;
  private long backwardEffort;
  private boolean met;

  /** No history that was heard of after {@code wholeFor} has an unread record before this time. */
  private long wholeAbove;

  private long wholeFor;

  ClockEntries(RunIndex run, Effort effort, Patience patience) {
    this.patience = patience;
    this.run = run;
    this.effort = effort;
    frontier = run.frontier();
    hearers = new Hearers(run);
  }

  /**
   * How many of the target's events are in the past of a point, or {@link #UNKNOWN}.
   *
   * @param past the point's cone
   * @param atMost no more are, as is known already
   */
  public long find(Cone past, long time, Timeline target, long atMost) {
    if (!target.isDirect() || run.hasHoles() || time == 0) {
      return UNKNOWN;
    }
    begin(time);
    wholeFor = Long.MAX_VALUE;
    long least = 0;
    long most = Math.min(atMost, target.positionAt(time - 1));
    long tried = least < most ? Math.min(most, likelyBound(target) + 1) : most;
    for (int noes = 0; least < most; ) {
      Answer inPast = contains(past, target, Math.max(tried, least + 1));
      if (inPast == Answer.YES) {
        least = Math.max(tried, least + 1);
        // The future of an earlier event says nothing of a later one's.
        begin(time);
        tried = (least + most + 1) / 2;
      } else if (inPast == Answer.NO) {
        most = Math.max(tried, least + 1) - 1;
        long stride = 1L << Math.min(Math.max(0, ++noes - SINGLE_STEPS), Integer.SIZE);
        tried = Math.max(most + 1 - stride, (least + most + 1) / 2);
      } else {
        return UNKNOWN;
      }
      // The position of a far older time would have to be read from the store.
      if (past.reached(target) > Math.max(0, wholeFor)) {
        least = Math.max(least, target.positionAt(past.reached(target)));
      }
    }
    return most;
  }

  /**
   * How many events the target had when it sent the last message that anyone had received by the
   * point's time. Where messages wait in queues, that is far below its position at that time.
   */
  private long likelyBound(Timeline target) {
    return target.positionAt(hearers.lastHeardBy(target.number(), point, effort));
  }

  /** Whether the target's event of this position is in the past. LATE if the cone must say. */
  private Answer contains(Cone past, Timeline target, long position) {
    effort.spend(EVENT_EFFORT);
    long event = target.timeAfter(position - 1);
    // A base's prelude leaves events out.
    if (point - event > MAX_SPAN || target.positionAt(event) != position) {
      return Answer.LATE;
    }
    if (event < wholeFor) {
      wholeFor = event - (point - event);
      wholeAbove = frontier.leastKnownOfThoseHeardAfter(wholeFor);
    }
    reach(past, target.number(), event);
    reachLastHearer(past, target.number(), event);
    close(past, event, wholeAbove);
    return met ? Answer.YES : past.missingAbove(event);
  }

  /** The pages may no longer show who heard of a process that fell silent long ago. */
  private void reachLastHearer(Cone past, int target, long event) {
    int hearer = PackedPoint.timeline(frontier.lastHearer(target));
    long heardAt = PackedPoint.time(frontier.lastHearer(target));
    if (event <= frontier.lastHeard(target) && heardAt <= point && frontier.isDirect(hearer)) {
      reach(past, hearer, heardAt);
    }
  }

  /** As {@link Cone#reaches}, for the cone of one point at this time. */
  boolean reaches(Cone past, long time, Timeline target, long least) {
    if (!target.isDirect()
        || time - least > MAX_SPAN
        || !hearers.moveTo(target.number(), least, time)) {
      return past.reaches(target, least);
    }
    begin(time);
    reach(past, target.number(), least);
    close(past, least, Long.MAX_VALUE);
    return met;
  }

  private void begin(long time) {
    if (marks.length < run.all().size() || base > Long.MAX_VALUE / 2) {
      marks = new long[run.all().size() + run.all().size() / 4];
      base = 1;
    }
    base += MAX_SPAN + 1;
    point = time;
    unexpanded.clear();
    forwardEffort = 0;
    backwardEffort = 0;
    met = false;
  }

  /**
   * Grows the cheaper side until they have met, or cannot.
   *
   * @param unreadFrom the cone must be scanned down to here to come across any unread record
   */
  private void close(Cone past, long event, long unreadFrom) {
    while (!met) {
      while (!unexpanded.isEmpty()
          && marks[unexpanded.topTimeline()] != base + unexpanded.topRank()) {
        unexpanded.removeTop();
      }
      long expandedBelow = unexpanded.isEmpty() ? Long.MAX_VALUE : point - unexpanded.topRank();
      long scannedAbove = past.scannedAbove();
      boolean crossed = expandedBelow > scannedAbove;
      if (scannedAbove <= event
          || (crossed && scannedAbove <= unreadFrom)
          || !patience.allowsMore()) {
        return;
      }
      if (crossed || !expandIfCheaper(past, expandedBelow)) {
        long before = effort.total();
        // The future is likely to come half the way, so records below that would be read in vain.
        past.explore(meeting, crossed ? event : (expandedBelow + scannedAbove - 1) / 2);
        backwardEffort += effort.total() - before;
      }
    }
  }

  private boolean expandIfCheaper(Cone past, long time) {
    long share = Math.min(backwardEffort, SHORT_SEARCH + backwardEffort / LONG_SEARCH_PARTS);
    if (forwardEffort > share || !hearers.moveTo(unexpanded.topTimeline(), time, point)) {
      return false;
    }
    // A late message is read long after those sent with it, so no row can be left out.
    if (forwardEffort + TURN_EFFORT + ROW_EFFORT * hearers.rowsLeft() > 2 * share) {
      return false;
    }
    unexpanded.removeTop();
    long cost = TURN_EFFORT;
    while (hearers.hasRow()) {
      int count = hearers.read(HEARERS_AT_ONCE);
      cost += count / 2;
      for (int next = 0; next < count; next++) {
        if (hearers.receivedAt(next) <= point && hearers.sentAt(next) >= time) {
          reach(past, hearers.receiver(next), hearers.receivedAt(next));
        }
      }
    }
    forwardEffort += cost;
    effort.spend(cost);
    return true;
  }

  private void reach(Cone past, int timeline, long time) {
    if (base + point - time > marks[timeline]) {
      marks[timeline] = base + point - time;
      unexpanded.add(point - time, false, timeline);
      met |= past.reached(timeline) >= time;
    }
  }

  private void meet(long reached) {
    met |= marks[PackedPoint.timeline(reached)] >= base + point - PackedPoint.time(reached);
  }
}
