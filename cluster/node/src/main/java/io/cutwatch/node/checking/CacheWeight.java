package io.cutwatch.node.checking;

import java.time.Duration;

/**
 * For how many busy processes a job needs caches. They hold the last seconds of a run, so many
 * quiet processes need no more than a few busy ones. See journal/bursts.md.
 */
final class CacheWeight {
  private static final long PERIOD_NANOS = Duration.ofSeconds(15).toNanos();
  private static final long BUSY_RECORDS_PER_SECOND = 3_000;

  /** Each process has its rows and cursors, however little it does. */
  private static final int QUIET_PROCESSES_PER_BUSY = 4;

  private static final long UNKNOWN = -1;

  /** In the busiest period so far. It never falls, since each change of a cache costs. */
  private long mostRecordsPerSecond = UNKNOWN;

  private long periodStartNanos;
  private long recordsAtStart;

  /** Takes how many records the job's present checker has read. True if a period has ended. */
  boolean count(long records, long nowNanos) {
    long elapsedNanos = nowNanos - periodStartNanos;
    boolean begins = recordsAtStart == 0 || records < recordsAtStart;
    boolean ends = !begins && elapsedNanos >= PERIOD_NANOS;
    if (ends) {
      long perSecond = (long) (1e9 * (records - recordsAtStart) / elapsedNanos);
      mostRecordsPerSecond = Math.max(mostRecordsPerSecond, perSecond);
    }
    if (begins || ends) {
      periodStartNanos = nowNanos;
      recordsAtStart = records;
    }
    return ends;
  }

  int of(int processes) {
    long busy =
        mostRecordsPerSecond == UNKNOWN
            ? processes
            : mostRecordsPerSecond / BUSY_RECORDS_PER_SECOND;
    return (int) Math.max(processes / QUIET_PROCESSES_PER_BUSY, Math.min(processes, busy));
  }
}
