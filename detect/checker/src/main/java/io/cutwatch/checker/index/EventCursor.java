package io.cutwatch.checker.index;

import io.cutwatch.checker.scratch.Loader;
import io.cutwatch.checker.scratch.Saver;
import io.cutwatch.probe.internal.HistoryFormat;

/** Walks forward over the events of an opened timeline. The getters describe the next event. */
public final class EventCursor {
  private static final int TOUCHED_TOGETHER = 16;

  @SuppressWarnings("UnusedVariable") // Written so that the compiler keeps the loads.
  private long touched;

  private final Timeline timeline;
  private Block block;
  private int event;

  /** Starts after so many events. If the next ones were lost, it starts with the first known. */
  public EventCursor(Timeline timeline, long position) {
    this.timeline = timeline;
    block = timeline.blocks().after(position);
    event = (int) Math.min(position - block.start.position(), block.eventCount());
  }

  /** Starts with the first event after this time. */
  public static EventCursor after(Timeline timeline, long time) {
    return new EventCursor(timeline, time == 0 ? 0 : timeline.positionAt(time));
  }

  /** False if no further event has been read yet. */
  public boolean hasNext() {
    while (event == block.eventCount()) {
      if (block.isLast()) {
        return false;
      }
      Blocks blocks = timeline.blocks();
      block = blocks.after(blocks.endPosition(block));
      event = 0;
    }
    return true;
  }

  public void skip() {
    if (++event % TOUCHED_TOGETHER == 1) {
      touched = block.touchEvents(event, TOUCHED_TOGETHER);
    }
  }

  /** Every event up to this time has been passed. */
  public long through() {
    return hasNext() ? time() - 1 : timeline.known();
  }

  public long time() {
    return loaded().time(event);
  }

  public long wall() {
    return loaded().wall(event);
  }

  /** {@link FlagNames#NONE} unless the event changes a flag. */
  public int flag() {
    return loaded().flag(event);
  }

  public String key() {
    return loaded().key(event);
  }

  /** Of a keyed flag: its key, or {@code HistoryDecoder.TEXT_KEY} if that was written as text. */
  public long keyNumber() {
    return loaded().keyNumber(event);
  }

  public boolean raises() {
    return loaded().type(event) == HistoryFormat.RAISE;
  }

  /** Whether the event ends every interval: a restart, or either end of a gap. */
  public boolean splits() {
    return clearsFlags() || loaded().type(event) == HistoryFormat.RESUME;
  }

  public boolean clearsFlags() {
    return opensGap() || loaded().type(event) == HistoryFormat.RESTART;
  }

  public boolean opensGap() {
    return loaded().type(event) == HistoryFormat.GAP;
  }

  private Block loaded() {
    if (block.isEvicted()) {
      block = timeline.blocks().get(block.number);
    }
    return block;
  }

  public void save(Saver out) {
    out.put(block.number).put(event);
  }

  public void load(Loader in) {
    block = timeline.blocks().get(in.nextLong());
    event = in.nextInt();
  }
}
