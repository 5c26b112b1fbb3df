package io.cutwatch.checker.index;

import org.jspecify.annotations.Nullable;

/**
 * Watches the walk through an outage once the late histories have come. Meanwhile new history is
 * handled twice: at once by the index and the scouts, and later by the walk. A checker that cannot
 * afford that is <em>strained</em>, and would never be level. It gives up its scouts, and reads
 * nothing new until the watches have caught up with the index. See
 * journal/following-a-rereading.md.
 */
public final class Recovery {
  /** Long enough that one burst of new history decides nothing. */
  private static final long PERIOD_NANOS = 3_000_000_000L;

  /** At this many times the run's pace, the walk takes as long as the outage did. */
  private static final int LEAST_PACE = 2;

  /** A trim ends a rereading, and the next begins well within this time. */
  private static final long PAUSE_NANOS = 1_000_000_000;

  /** Watches that spend more are slow anyway, and must hold up nobody. */
  private static final int MOST_EFFORT_PER_BYTE = 10;

  private record Mark(long nanos, long confirmedBytes, long rereadBytes, long effort) {}

  private final RunIndex run;
  private boolean isWorthWaitingFor;
  private long activeNanos;
  private @Nullable Mark periodStart;

  /** When history became late, for as long as that is under way. */
  private @Nullable Mark outset;

  /** The start of the period in which it was found to be strained. */
  private @Nullable Mark strain;

  Recovery(RunIndex run) {
    this.run = run;
  }

  /**
   * Call in each step.
   *
   * @param effort all that the watches have spent
   * @param isAwaited reading waits for a share, by {@link #waitsFor}
   */
  public void review(long nowNanos, long effort, boolean isAwaited) {
    boolean hasLate = run.watermark().hasLate();
    if (hasLate || isAwaited || (outset != null && run.revisit().isRereading())) {
      outset = outset == null ? mark(nowNanos, effort) : outset;
      activeNanos = nowNanos;
    }
    outset = nowNanos - activeNanos < PAUSE_NANOS ? outset : null;
    strain = outset != null && !run.watermark().isStalled() ? strain : null;
    if (hasLate || outset == null || strain != null) {
      periodStart = null;
    } else if (periodStart == null || nowNanos - periodStart.nanos >= PERIOD_NANOS) {
      Mark now = mark(nowNanos, effort);
      strain = periodStart != null && isTooSlow(outset, periodStart, now) ? periodStart : null;
      periodStart = now;
    }
    isWorthWaitingFor =
        strain != null
            && effort - strain.effort
                < MOST_EFFORT_PER_BYTE * (run.rereadBytes() - strain.rereadBytes);
  }

  private Mark mark(long nowNanos, long effort) {
    long read = run.all().stream().mapToLong(each -> each.readProgress().readBytes()).sum();
    return new Mark(nowNanos, read + run.lagBytes(), run.rereadBytes(), effort);
  }

  /** The run's pace is its mean since the outset, so that it has the bursts. */
  private static boolean isTooSlow(Mark outset, Mark from, Mark to) {
    double ofRun = (double) (to.confirmedBytes - outset.confirmedBytes) / (to.nanos - outset.nanos);
    return to.rereadBytes - from.rereadBytes < LEAST_PACE * ofRun * (to.nanos - from.nanos);
  }

  /** Whether history is late, or the watches are still going through what was. */
  public boolean isUnderWay() {
    return outset != null;
  }

  public boolean isStrained() {
    return strain != null;
  }

  /** Whether reading is to wait for a share that was last level at this time. */
  public boolean waitsFor(long levelNanos) {
    return strain != null && isWorthWaitingFor && levelNanos - strain.nanos <= 0;
  }
}
