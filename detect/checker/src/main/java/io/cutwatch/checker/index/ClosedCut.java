package io.cutwatch.checker.index;

import java.util.Arrays;
import java.util.function.IntPredicate;

/**
 * The greatest cut that has no unread history in its past. Among hundreds of hosts some page is
 * always missing, so a {@link Rounds round} takes a tick or two, though that page touches few
 * events. This follows the messages from the unread history forwards, and leaves out what they
 * reach.
 */
final class ClosedCut {
  private static final int RECEIVES_AT_ONCE = 64;

  /** If the unread history reaches more than this for each timeline, the cut stays where it was. */
  private static final int RECEIVES_PER_TIMELINE = 16;

  /** With no more hosts than this, a missing page touches most of its tick. */
  private static final int FEW_HOSTS = 16;

  /** With more than one history in so many unread, a tick's pages are probably still coming. */
  private static final int LIVE_PER_MISSING = 4;

  private static final long TICKS_PAGES_NANOS = 20_000_000;
  private static final long PERIOD_NANOS = 8_000_000;
  private static final long PAUSE_NANOS = 200_000_000;
  private static final long RECOUNT_NANOS = 2_000_000_000L;

  private final RunIndex run;
  private final IntPredicate awaited;

  /** Points that have unread history in their past, the earliest on top. */
  private final PointHeap reached = new PointHeap();

  // By timeline.
  private long[] through = {};
  private long[] next = {};

  private boolean manyHosts;
  private long triedVersion = -1;
  private long triedNanos;
  private long waitNanos;

  /** Since when many histories have been missing, unless it {@link #wasCalm}. */
  private long crowdedNanos;

  private boolean wasCalm = true;

  ClosedCut(RunIndex run, IntPredicate awaited) {
    this.run = run;
    this.awaited = awaited;
  }

  boolean contains(int timeline, long time) {
    return timeline < through.length && time <= through[timeline];
  }

  /** Returns whether the cut may have moved. */
  boolean advanceIfDue(boolean isNeeded, long nowNanos) {
    boolean isCalm = LIVE_PER_MISSING * run.frontier().behind().size() <= run.liveCount();
    crowdedNanos = wasCalm ? nowNanos : crowdedNanos;
    wasCalm = isCalm || nowNanos - crowdedNanos >= TICKS_PAGES_NANOS;
    if (!isNeeded
        || !wasCalm
        || triedVersion == run.version()
        || (waitNanos > 0 && nowNanos - triedNanos < waitNanos)) {
      return false;
    }
    manyHosts =
        manyHosts
            || run.all().stream()
                .map(Timeline::host)
                .distinct()
                .skip(FEW_HOSTS)
                .findAny()
                .isPresent();
    boolean advanced = manyHosts && advance();
    triedVersion = run.version();
    triedNanos = nowNanos;
    waitNanos = advanced ? PERIOD_NANOS : manyHosts ? PAUSE_NANOS : RECOUNT_NANOS;
    return advanced;
  }

  /** Returns false if it gave up. */
  private boolean advance() {
    Frontier frontier = run.frontier();
    next = Arrays.copyOf(frontier.allKnown(), run.all().size());
    frontier
        .behind()
        .forEachInt(
            timeline -> {
              if (awaited.test(timeline)) {
                leaveOutFrom(timeline, next[timeline] + 1);
              }
            });
    var hearers = new Hearers(run);
    long allowed = (long) RECEIVES_PER_TIMELINE * next.length;
    while (!reached.isEmpty() && allowed >= 0) {
      int sender = reached.topTimeline();
      boolean isEarliest = reached.topRank() == rankOf(next[sender] + 1);
      reached.removeTop();
      if (isEarliest && frontier.lastHeard(sender) > next[sender]) {
        allowed = follow(hearers, sender, allowed);
      }
    }
    reached.clear();
    through = allowed >= 0 ? next : through;
    return allowed >= 0;
  }

  /**
   * Leaves out those who heard the sender beyond the cut. Returns what is left of the allowance.
   */
  private long follow(Hearers hearers, int sender, long allowed) {
    long from = next[sender] + 1;
    long left = hearers.moveTo(sender, from, Long.MAX_VALUE) ? allowed : -1;
    while (left >= 0 && hearers.hasRow()) {
      int count = hearers.read(RECEIVES_AT_ONCE);
      left -= count;
      for (int i = 0; i < count; i++) {
        if (hearers.sentAt(i) >= from && hearers.receivedAt(i) <= next[hearers.receiver(i)]) {
          leaveOutFrom(hearers.receiver(i), hearers.receivedAt(i));
        }
      }
    }
    return left;
  }

  private void leaveOutFrom(int timeline, long time) {
    next[timeline] = time - 1;
    reached.add(rankOf(time), false, timeline);
  }

  private static long rankOf(long time) {
    return Math.max(0, PointHeap.MAX_RANK - time);
  }
}
