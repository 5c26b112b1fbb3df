package io.cutwatch.checker.index;

import io.cutwatch.checker.scratch.Loader;
import io.cutwatch.checker.scratch.Saver;

/** Walks over all of a timeline's events, block by block. */
public final class BlockCursor extends EventCursor {
  private final Timeline timeline;

  /** Starts after so many events. If the next ones were lost, it starts with the first known. */
  public BlockCursor(Timeline timeline, long position) {
    super(timeline.blocks().after(position));
    this.timeline = timeline;
    event = (int) Math.min(position - block.start.position(), block.eventCount());
  }

  @Override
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

  @Override
  public long through() {
    return hasNext() ? time() - 1 : timeline.known();
  }

  @Override
  protected Block loaded() {
    if (block.isEvicted()) {
      block = timeline.blocks().get(block.number);
    }
    return block;
  }

  @Override
  public void save(Saver out) {
    out.put(block.number).put(event);
  }

  @Override
  public void load(Loader in) {
    block = timeline.blocks().get(in.nextLong());
    event = in.nextInt();
  }
}
