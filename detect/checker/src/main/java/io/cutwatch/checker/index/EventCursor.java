package io.cutwatch.checker.index;

import io.cutwatch.checker.base.Base;
import io.cutwatch.checker.scratch.Loader;
import io.cutwatch.checker.scratch.Saver;
import io.cutwatch.history.HistoryFormat;
import java.util.Objects;

/** Walks forward over the events of an opened timeline. The getters describe the next event. */
public final class EventCursor {
  private final Timeline timeline;

  /** The position of the last event that has been passed. */
  private long passed;

  /**
   * The timeline's latest events, or an excerpt of older ones. It is never a block's own window,
   * which thousands of resting cursors would keep alive after the cache had dropped it.
   */
  private EventWindow window;

  /** The next event's entry. If the window no longer has it, it must be found again. */
  private long next = -1;

  /** Starts after so many events. If the next ones were lost, it starts with the first known. */
  public EventCursor(Timeline timeline, long position) {
    this.timeline = timeline;
    passed = position;
    window = timeline.recentEvents();
  }

  /** Starts with the first event after this time. */
  public static EventCursor after(Timeline timeline, long time) {
    return new EventCursor(timeline, time == 0 ? 0 : timeline.positionAt(time));
  }

  /** Whether the cursor is past all events in the base's cut. It reads no history for that. */
  public boolean hasPassed(Base base) {
    return passed >= base.cutoff(timeline.history()).position();
  }

  /** False if no further event has been read yet. */
  public boolean hasNext() {
    if (passed >= timeline.position()) {
      dropExcerpt();
      return false;
    }
    boolean found =
        next > window.first() && next < window.end() && window.type(next) != HistoryFormat.SKIP;
    return found || findNext();
  }

  private boolean findNext() {
    while (passed < timeline.position()) {
      window = timeline.eventsAfterPosition(passed);
      next = window.firstBeyond(passed);
      if (window.type(next) != HistoryFormat.SKIP) {
        if (window != timeline.recentEvents()) {
          window = window.excerpt(next);
          next = window.first() + 1;
        }
        return true;
      }
      passed = window.position(next);
    }
    dropExcerpt();
    return false;
  }

  private void dropExcerpt() {
    if (window != timeline.recentEvents()) {
      window = timeline.recentEvents();
      next = -1;
    }
  }

  /** The next event's entry in {@link #window}, which this may replace. */
  private long entry() {
    if (next <= window.first() || next >= window.end()) {
      findNext();
    }
    return next;
  }

  /** Passes all events up to this position, which must have been read. It never goes back. */
  public void skipThrough(long position) {
    if (position > passed) {
      passed = position;
      next = -1;
    }
  }

  /** Passes every event that has been read. */
  public void skipAll() {
    skipThrough(timeline.position());
  }

  public void skip() {
    long entry = entry();
    passed = window.position(entry);
    next = entry + 1;
  }

  /** Every event up to this time has been passed. */
  public long through() {
    return hasNext() ? window.time(next) - 1 : timeline.known();
  }

  public long time() {
    long entry = entry();
    return window.time(entry);
  }

  public long position() {
    long entry = entry();
    return window.position(entry);
  }

  public long wall() {
    long entry = entry();
    return window.wall(entry);
  }

  /** {@link FlagNames#NONE} unless the event changes a flag. */
  public int flag() {
    long entry = entry();
    return window.flag(entry);
  }

  /** {@link Key#NONE} unless the event changes a keyed flag. */
  public Key key() {
    long entry = entry();
    Key key = window.key(entry);
    if (key != null) {
      return key;
    }
    EventWindow old = timeline.blocks().after(passed).events;
    return Objects.requireNonNull(old.key(old.firstBeyond(passed)));
  }

  /** As {@link Key#route}, for a keyed flag, but without making the key. */
  public int keyRoute() {
    long entry = entry();
    return window.route(entry);
  }

  private int type() {
    long entry = entry();
    return window.type(entry);
  }

  public boolean raises() {
    return type() == HistoryFormat.RAISE;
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
    next = -1;
  }
}
