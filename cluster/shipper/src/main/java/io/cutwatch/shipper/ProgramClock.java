package io.cutwatch.shipper;

import io.cutwatch.probe.spool.SpoolReader.Timing;
import org.jspecify.annotations.Nullable;

/**
 * Holds the times of one history to its host's clock, which is all that the timekeepers see. A
 * program may be shown another, as by libfaketime. No pause of either side makes it seem so.
 */
final class ProgramClock {
  /** A probe follows a clock that is set within 10 ms, and a file's times are as coarse. */
  static final long ERROR_MICROS = 50_000;

  /** In place of how often the clock has been set, while a probe may yet go by the old setting. */
  static final int CHANGING = -1;

  /** A seal, or a record that is given up, reads as one time that is too early. */
  private static final int EARLY_TIMES_TO_TELL = 2;

  /** Null while the history's times may be of an earlier setting of the clock. */
  private @Nullable Timing last;

  private long lastLookMicros = Long.MIN_VALUE + ERROR_MICROS;
  private int timesSet;
  private int earlyTimes;

  /**
   * @param isNew nothing of it has been shipped, and the clock has not been set since it began
   * @param timesSet how often the shipper has seen the host's clock set
   */
  ProgramClock(boolean isNew, int timesSet) {
    this.timesSet = timesSet;
    last = isNew ? new Timing(0, 0, Long.MIN_VALUE, false) : null;
  }

  boolean hasSeen(long length) {
    return last != null && last.length() >= length;
  }

  /**
   * Takes a look at the spool that was made between these two times.
   *
   * @return by how much the program's clock is ahead at the least, or behind if negative, or 0
   */
  long offBy(long beforeMicros, Timing now, long afterMicros, int timesSetNow) {
    Timing then = timesSetNow == timesSet && timesSet != CHANGING ? last : null;
    timesSet = timesSetNow;
    long sinceMicros = lastLookMicros;
    last = now;
    lastLookMicros = beforeMicros;
    if (then == null) {
      return 0;
    }
    // After a step back, times stand still, and a pending one may be of the old setting.
    boolean mayBeOld = then.isPending() && timesSet > 0;
    if (now.wallMicros() > Math.max(then.wallMicros(), afterMicros + ERROR_MICROS) && !mayBeOld) {
      return now.wallMicros() - afterMicros;
    }
    // Only then has the clock been read since the last look, for a record that is now there.
    if (!then.isPending() && !now.isPending() && now.readAt() > then.readAt()) {
      earlyTimes = now.wallMicros() < sinceMicros - ERROR_MICROS ? earlyTimes + 1 : 0;
      return earlyTimes >= EARLY_TIMES_TO_TELL ? now.wallMicros() - sinceMicros : 0;
    }
    return 0;
  }
}
