package io.cutwatch.checker.letters;

import io.cutwatch.checker.scratch.Loader;
import io.cutwatch.checker.scratch.Saver;

/**
 * What a lane can ask about one history, and waits to hear. A question is the history, a time
 * through which it must have been read, and {@link #ARGUMENTS} numbers. Lamport times are given
 * from the base time, except for a block.
 */
public enum Topic {
  /**
   * After, through, most records: what it heard in a stretch, down to the base time. The answer is
   * the time up to which nothing was scanned, how far the stretch has been read, whether more is
   * unread, and its last hole.
   */
  SCAN,

  /** Time, target history, how far back, window: one hop of a chain. */
  HOP,

  /**
   * A block by time. For any block, the second argument says whether to send what it heard. Each
   * comes with how far its history has been read.
   */
  BLOCK_AT,

  /** A block by position. */
  BLOCK_AFTER,

  /** A block by number. */
  BLOCK,

  /** A block's number: what its summary heard. The answer is whether it has one. */
  SUMMARY;

  public static final int ARGUMENTS = 4;

  private static final Topic[] ALL = values();

  public boolean needsBlocks() {
    return this != SCAN && this != HOP;
  }

  @SuppressWarnings("EnumOrdinal") // A letter of another version is refused.
  public Saver write(Saver out) {
    return out.put(ordinal());
  }

  public static Topic read(Loader in) {
    return ALL[in.nextInt()];
  }
}
