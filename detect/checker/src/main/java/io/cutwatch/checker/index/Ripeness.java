package io.cutwatch.checker.index;

import java.util.Arrays;

/**
 * Says which events are ripe: those whose causes have been read. Taking only ripe events, in
 * Lamport order, lets a key's holders arrive one after the other with nothing unknown, which is the
 * cheap case. No answer depends on it.
 *
 * <p>An event is ripe if no record up to its time refers to unread history. That alone would let a
 * group with a slow clock hold back one with a fast clock. So there are also rounds: what had been
 * read when a round began is ripe once all that it referred to has been read too.
 */
public final class Ripeness {
  /** After this long, watches with little to do stop waiting for a round. */
  private static final long OVERDUE_NANOS = 30_000_000;

  /** A history that is wanted but has not grown for this long holds nothing back. */
  private static final long STALLED_NANOS = 500_000_000;

  private static final class Progress {
    long ripeThrough;
    long readAtRoundStart;
    long wantedAtRoundStart;
    long lastKnown;
    long movedNanos;
    boolean wasBehind;
  }

  private final RunIndex run;
  private Progress[] progress = {};
  private long orderedThrough;
  private long roundStartNanos;
  private boolean overdue;

  Ripeness(RunIndex run) {
    this.run = run;
  }

  /**
   * Looks again, after reading.
   *
   * @param readThrough a time up to which no confirmed bytes are unread
   * @param backlog how many histories have unread bytes
   */
  void update(long readThrough, int backlog, long nowNanos) {
    int before = progress.length;
    if (before < run.all().size()) {
      progress = Arrays.copyOf(progress, run.all().size());
      for (int i = before; i < progress.length; i++) {
        progress[i] = new Progress();
      }
    }
    Frontier frontier = run.frontier();
    boolean nothingMoreIsDue = run.facts().finished() && backlog == 0;
    boolean roundDone = true;
    orderedThrough = readThrough;
    for (int i = 0; i < progress.length && !nothingMoreIsDue; i++) {
      if (isAwaited(i, nowNanos)) {
        orderedThrough = Math.min(orderedThrough, frontier.wholeThrough(i));
        roundDone &= frontier.known(i) >= progress[i].wantedAtRoundStart;
      }
    }
    if (roundDone) {
      roundStartNanos = nowNanos;
      for (int i = 0; i < progress.length; i++) {
        progress[i].ripeThrough = progress[i].readAtRoundStart;
        // A backlog ripens only in Lamport order, and holds back only those that refer to it.
        if (backlog == 0 || run.numbered(i).supply().unreadBytes() == 0) {
          progress[i].readAtRoundStart = frontier.known(i);
        }
        progress[i].wantedAtRoundStart = frontier.lastHeard(i);
      }
    }
    // A backlog is the checker's own to clear, unless it is only that of a few returning hosts.
    overdue = 2 * backlog <= progress.length && nowNanos - roundStartNanos >= OVERDUE_NANOS;
  }

  private boolean isAwaited(int number, long nowNanos) {
    Progress timeline = progress[number];
    long known = run.frontier().known(number);
    if (!timeline.wasBehind || known != timeline.lastKnown) {
      timeline.movedNanos = nowNanos;
      timeline.lastKnown = known;
    }
    timeline.wasBehind = run.frontier().isBehind(number);
    return timeline.wasBehind
        && (nowNanos - timeline.movedNanos < STALLED_NANOS
            || run.numbered(number).supply().unreadBytes() > 0);
  }

  public boolean isRipe(Timeline timeline, long time) {
    return time <= orderedThrough || time <= progress[timeline.number()].ripeThrough;
  }

  public boolean isAllRipe() {
    return orderedThrough == Long.MAX_VALUE;
  }

  /** Whether unripe events have waited for longer than history usually takes. */
  public boolean isOverdue() {
    return overdue;
  }
}
