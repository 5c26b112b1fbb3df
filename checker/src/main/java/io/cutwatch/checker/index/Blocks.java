package io.cutwatch.checker.index;

import java.util.function.LongConsumer;

/** Random access to what has been read of one opened history. */
public interface Blocks {
  /** The last block that can hold a record at or before this time. */
  Block at(long time);

  /** The last block that starts at or before this position, which skips those with no event. */
  Block after(long position);

  Block get(long number);

  /** The position at which the next block starts. Not for the last block. */
  long endPosition(Block block);

  /**
   * Gives the latest {@link Heard} word of each sender in all earlier blocks, and returns true, if
   * the block has a summary.
   */
  boolean readSummary(Block block, LongConsumer action);

  /**
   * Goes back over what was heard between two times, and gives at least the latest {@link Heard}
   * word of each sender. It stops early at the floor, or after about so many records.
   *
   * @return the time up to which it did not look, or {@code after}
   */
  default long scanBack(long after, long through, long floor, int most, LongConsumer action) {
    Block block = at(through);
    long left = most;
    long previous = 0;
    for (int end = block.heardThrough(through); ; end = block.heardCount()) {
      for (int i = end - 1; i >= 0; i--) {
        long at = block.heardAt(i);
        // The entries of one vector clock share a time, and it cannot stop among them.
        if (at <= after || ((left-- <= 0 || at <= floor) && at != previous)) {
          return Math.max(after, at);
        }
        previous = at;
        action.accept(block.heard(i));
      }
      if (block.startTime() < after || readSummary(block, action)) {
        return after;
      }
      block = get(block.number() - 1);
    }
  }
}
