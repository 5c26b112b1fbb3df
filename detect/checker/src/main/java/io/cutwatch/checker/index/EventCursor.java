package io.cutwatch.checker.index;

import io.cutwatch.checker.base.Base;
import io.cutwatch.checker.scratch.Loader;
import io.cutwatch.checker.scratch.Saver;
import io.cutwatch.history.HistoryFormat;

/** Walks forward over the events of an opened timeline. The getters describe the next event. */
public final class EventCursor {
  private static final EventRow NO_ROW = new EventRow(new long[0], 0, 0);
  private static final int BLOCK_EFFORT = Blocks.BYTES;
  private static final int FEW_EVENTS = 64;

  private final Timeline timeline;
  private final FlagFilter filter;

  /** The position of the last event that has been passed. */
  private long passed;

  /** A copy of the next few events, since the pages move on while a cursor rests. */
  private EventRow row = NO_ROW;

  private int blocksRead;

  /** Starts after so many events. If the next ones were lost, it starts with the first known. */
  public EventCursor(Timeline timeline, long position) {
    this(timeline, position, FlagFilter.ALL);
  }

  /** The same, but it may pass over any change that the filter does not admit. */
  public EventCursor(Timeline timeline, long position, FlagFilter filter) {
    this.timeline = timeline;
    this.filter = filter;
    passed = position;
  }

  /** Starts with the first event after this time. */
  public static EventCursor after(Timeline timeline, long time) {
    return after(timeline, time, FlagFilter.ALL);
  }

  public static EventCursor after(Timeline timeline, long time, FlagFilter filter) {
    return new EventCursor(timeline, time == 0 ? 0 : timeline.positionAt(time), filter);
  }

  /** Whether the cursor is past all events in the base's cut. It reads no history for that. */
  public boolean hasPassed(Base base) {
    return passed >= base.cutoff(timeline.history()).position();
  }

  /** Shortens the turn by the blocks read since the last call, which dwarf the events in them. */
  public void chargeBlocksTo(Effort effort) {
    effort.shortenTurn((long) BLOCK_EFFORT * blocksRead);
    blocksRead = 0;
  }

  /** Otherwise it is on no {@link Walk}, however slow its process's Lamport clock. */
  public boolean isFarBehind() {
    return timeline.position() - passed > FEW_EVENTS
        || timeline.run.thresholds().shortcuts().forcesRereading();
  }

  public long passed() {
    return passed;
  }

  /** False if no further event has been read yet. */
  public boolean hasNext() {
    return (row.hasEntry() && row.type() != HistoryFormat.SKIP) || findNext();
  }

  private boolean findNext() {
    while (passed < timeline.position()) {
      EventRow found = timeline.copyFromLogs(passed, filter);
      blocksRead += found == null ? 1 : 0;
      row = found == null ? timeline.copyFromBlock(passed, filter) : found;
      if (row.type() != HistoryFormat.SKIP) {
        return true;
      }
      passed = row.position();
    }
    if (row != NO_ROW) {
      row = NO_ROW;
    }
    return false;
  }

  /** The next event, until the cursor moves. */
  public EventRow entry() {
    hasNext();
    return row;
  }

  /** Whether the event after the next must be fetched. */
  public boolean isAtEndOfCopy() {
    return entry().isLast();
  }

  /** Passes all events up to this position, which must have been read. It never goes back. */
  public void skipThrough(long position) {
    if (position > passed) {
      passed = position;
      row = NO_ROW;
    }
  }

  /** Passes every event that has been read. */
  public void skipAll() {
    skipThrough(timeline.position());
  }

  public void skip() {
    passed = entry().position();
    row.next();
  }

  /** Every event up to this time has been passed. */
  public long through() {
    return hasNext() ? row.time() - 1 : timeline.known();
  }

  public long time() {
    return entry().time();
  }

  public long position() {
    return entry().position();
  }

  public long wall() {
    return entry().wall();
  }

  /** {@link FlagNames#NONE} unless the event changes a flag. */
  public int flag() {
    return entry().flag();
  }

  /** {@link Key#NONE} unless the event changes a keyed flag. */
  public Key key() {
    return entry().key();
  }

  /** As {@link Key#route}, for a keyed flag, but without making the key. */
  public int keyRoute() {
    return entry().route();
  }

  private int type() {
    return entry().type();
  }

  public boolean raises() {
    return entry().raises();
  }

  /** Whether the event sets a gauge. */
  public boolean hasValue() {
    return entry().hasValue();
  }

  /** 0 unless it {@link #hasValue}. */
  public long value() {
    return entry().value();
  }

  /** Whether the event ends every interval: a restart, or either end of a gap. */
  public boolean splits() {
    return clearsFlags() || type() == HistoryFormat.RESUME;
  }

  public boolean clearsFlags() {
    return opensGap() || type() == HistoryFormat.RESTART;
  }

  public boolean opensGap() {
    return type() == HistoryFormat.GAP;
  }

  public void save(Saver out) {
    out.put(passed);
  }

  public void load(Loader in) {
    passed = in.nextLong();
    row = NO_ROW;
  }
}
