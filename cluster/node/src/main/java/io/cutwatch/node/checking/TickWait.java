package io.cutwatch.node.checking;

import java.time.Duration;

/**
 * Says how long a checker waits for more pages. Those of hundreds of hosts trickle in over much of
 * a tick, and a step has a cost for each process and watch however little it reads. Fewer hosts'
 * pages come together anyway, and do not wait. See journal/one-way-in.md.
 */
final class TickWait {
  private static final long PAUSE_NANOS = Duration.ofMillis(3).toNanos();
  private static final long LONGEST_NANOS = Duration.ofMillis(15).toNanos();
  private static final long PERIOD_NANOS = Duration.ofMillis(200).toNanos();

  /** In one period: as from 125 hosts at the usual tick. */
  private static final int MANY_PAGES = 500;

  private long periodStartNanos;
  private int pagesInPeriod;
  private boolean hasManyHosts;

  private boolean hasPages;
  private long firstPageNanos;
  private long lastPageNanos;

  TickWait(long nowNanos) {
    periodStartNanos = nowNanos;
  }

  synchronized void pageCame(long nowNanos) {
    if (nowNanos - periodStartNanos >= PERIOD_NANOS) {
      hasManyHosts = pagesInPeriod >= MANY_PAGES;
      periodStartNanos = nowNanos;
      pagesInPeriod = 0;
    }
    pagesInPeriod++;
    firstPageNanos = hasPages ? firstPageNanos : nowNanos;
    lastPageNanos = nowNanos;
    hasPages = true;
  }

  /** Until the pages pause, or the first has waited long enough. 0 if they are to be taken now. */
  synchronized long leftNanos(long nowNanos) {
    long untilPause = PAUSE_NANOS - (nowNanos - lastPageNanos);
    long untilLongest = LONGEST_NANOS - (nowNanos - firstPageNanos);
    return hasManyHosts && hasPages ? Math.max(0, Math.min(untilPause, untilLongest)) : 0;
  }

  synchronized void taken() {
    hasPages = false;
  }
}
