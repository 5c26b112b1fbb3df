package io.cutwatch.checker.index;

import io.cutwatch.checker.scratch.Loader;
import io.cutwatch.checker.scratch.Saver;
import io.cutwatch.history.HistoryFormat;

/** The signals that left one history's process with no stamp, and those that it announced. */
public final class Signals {
  /** What {@link #wallFrom} gives if none follows. */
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
