package io.cutwatch.checker.index;

import io.cutwatch.checker.scratch.Loader;
import io.cutwatch.checker.scratch.Saver;
import io.cutwatch.probe.internal.HistoryFormat;

/** Walks forward over events of an opened timeline. The getters describe the next event. */
public abstract class EventCursor {
  private static final int TOUCHED_TOGETHER = 16;

  @SuppressWarnings("UnusedVariable") // Written so that the compiler keeps the loads.
  private long touched;

  protected Block block;
  protected int event;

  protected EventCursor(Block block) {
    this.block = block;
  }

  /** False if no further event is at hand just now. */
  public abstract boolean hasNext();

  public void skip() {
    if (++event % TOUCHED_TOGETHER == 1) {
      touched = block.touchEvents(event, TOUCHED_TOGETHER);
    }
  }

  /** Every event up to this time has been passed. */
  public abstract long through();

  /** Events after this time exist but are not at hand, so it is best not to pass it elsewhere. */
  public long lackingAfter() {
    return Long.MAX_VALUE;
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

  protected Block loaded() {
    return block;
  }

  public abstract void save(Saver out);

  public abstract void load(Loader in);
}
