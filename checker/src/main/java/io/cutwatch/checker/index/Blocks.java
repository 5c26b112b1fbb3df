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
}
