package io.cutwatch.node.checking;

import java.time.Duration;

/** Says when a checker takes a snapshot that nobody has asked for. See journal/upkeep.md. */
final class SnapshotSchedule {
  private static final long PERIOD_NANOS = Duration.ofSeconds(30).toNanos();

  /** A keeper gets a new snapshot once it would have at least this much work to do again. */
  private static final long LEAST_WORK_NANOS = Duration.ofMillis(400).toNanos();

  private static final long LEAST_SPACING_NANOS = Duration.ofSeconds(2).toNanos();

  /** Writing a byte and passing it to the keeper takes about a tenth of this. */
  private static final long WORK_NANOS_PER_BYTE = 100;

  /** A keeper is sent about 4 MB a second at most, unless it would wait for over two periods. */
  private static final long NANOS_PER_BYTE_SENT = 250;

  private long dueNanos;
  private long latestNanos;
  private long lastNanos;
  private long workNanos;

  /** {@code atOnce}: another node goes on with the job until this one has a snapshot. */
  SnapshotSchedule(boolean atOnce, long nowNanos) {
    // Racers start together, and should not both be writing at once.
    dueNanos = nowNanos + (atOnce ? 0 : PERIOD_NANOS / 2 + Math.floorMod(nowNanos, PERIOD_NANOS));
    latestNanos = dueNanos;
    lastNanos = nowNanos;
  }

  void worked(long nanos) {
    workNanos += nanos;
  }

  /** Once there is a snapshot, a backlog goes first, for one more period at most. */
  boolean isDue(boolean busy, long nowNanos) {
    return nowNanos - (busy ? latestNanos : dueNanos) >= 0;
  }

  /** {@code changedBytes} is how much the keeper fetched of the last one. */
  boolean isDueForKeeper(long changedBytes, long nowNanos) {
    return workNanos >= Math.max(LEAST_WORK_NANOS, WORK_NANOS_PER_BYTE * changedBytes)
        && nowNanos - lastNanos >= LEAST_SPACING_NANOS;
  }

  /** With a keeper, this puts off the usual snapshot too, since a keeper must copy each. */
  boolean isTooSoonForKeeper(long changedBytes, long nowNanos) {
    return nowNanos - lastNanos < Math.min(2 * PERIOD_NANOS, NANOS_PER_BYTE_SENT * changedBytes);
  }

  void begun(long nowNanos) {
    dueNanos = nowNanos + PERIOD_NANOS;
    latestNanos = dueNanos + PERIOD_NANOS;
    lastNanos = nowNanos;
    workNanos = 0;
  }
}
