package io.cutwatch.checker.index;

import io.cutwatch.checker.scratch.Loader;
import io.cutwatch.checker.scratch.Saver;
import io.cutwatch.history.HistoryFormat;
import java.util.function.LongPredicate;

/** The signals that left one history's process with no stamp, and those that it announced. */
public final class Signals {
  /** Stands for a signal if none follows. */
  public static final long NONE = Long.MAX_VALUE;

  private final Breaks breaks;

  /** The time of each record, and its wall time * 2 + its kind. */
  private Marks records;

  Signals(Marks none, Breaks breaks) {
    this.records = none;
    this.breaks = breaks;
  }

  void add(long time, long wall, long kind) {
    records = records.plus(time, 2 * wall + (kind & 1));
  }

  public boolean isEmpty() {
    return records.size() == 0;
  }

  /** Whether one had been announced, and had yet to leave, when the event at this time came. */
  public boolean isAheadAt(long eventTime) {
    long last = records.countBy(eventTime - 1) - 1;
    return last >= records.freed()
        && (records.value(last) & 1) == HistoryFormat.SIGNAL_AHEAD
        && breaks.nextRestart(records.time(last)) >= eventTime;
  }

  /** The least wall time of the first that is recorded after the event at this time. */
  public long wallFrom(long eventTime) {
    long next = Math.max(records.freed(), records.countBy(eventTime - 1));
    return next == records.size() ? NONE : records.value(next) >> 1;
  }

  /**
   * The time of the last record at or after this one whose least wall time passes the test, or
   * {@link #NONE}. One that is announced may leave until the next record, or else {@code known}.
   */
  public long lastFrom(long eventTime, long known, LongPredicate byWall) {
    long next = known;
    for (long i = records.size() - 1; i >= records.freed(); i--) {
      boolean isAhead = (records.value(i) & 1) == HistoryFormat.SIGNAL_AHEAD;
      long time = isAhead ? Math.min(next, breaks.nextRestart(records.time(i))) : records.time(i);
      if (time < eventTime) {
        break;
      }
      if (byWall.test(records.value(i) >> 1)) {
        return time;
      }
      next = records.time(i);
    }
    return NONE;
  }

  /** Keeps the last one up to this time, as a prelude does. */
  void freeBefore(long time) {
    records.freeFirst(records.countBy(time) - 1);
  }

  void save(Saver out) {
    records.save(out);
  }

  void load(Loader in) {
    records = records.plusSaved(in);
  }
}
