package io.cutwatch.checker.index;

import io.cutwatch.checker.scratch.Loader;
import io.cutwatch.checker.scratch.Saver;
import io.cutwatch.probe.internal.HistoryFormat;

/** Walks forward over the events of an opened timeline. The getters describe the next event. */
public final class EventCursor {
  private final Timeline timeline;
  private Block block;
  private int event;

  public EventCursor(Timeline timeline) {
    this.timeline = timeline;
    block = timeline.blocks().get(0);
  }

  /** Starts after so many events. If the next ones were lost, it starts with the first known. */
  public EventCursor(Timeline timeline, long position) {
    this.timeline = timeline;
    block = timeline.blocks().after(position);
    event = (int) Math.min(position - block.start.position(), block.eventCount());
  }

  public boolean hasNext() {
    Blocks blocks = timeline.blocks();
    while (event == block.eventCount()) {
      if (block == blocks.tail()) {
        return false;
      }
      block = blocks.after(blocks.startPosition(block.number + 1));
      event = 0;
    }
    return true;
  }

  public void skip() {
    event++;
  }

  public void skipAll() {
    block = timeline.blocks().tail();
    event = block.eventCount();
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
