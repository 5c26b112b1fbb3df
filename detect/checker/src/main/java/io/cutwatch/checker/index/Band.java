package io.cutwatch.checker.index;

/**
 * The {@link Declarations} of some neighbouring timelines, in arrays that they share. Only one task
 * of a pass writes a band, so the arrays can grow with no lock.
 */
final class Band {
  static final int SLOT_BITS = 6;
  static final int TIMELINES = 1 << SLOT_BITS;

  /** {@link PackedPoint} words, with the latest time that was heard from each. */
  final SlotLists peers = new SlotLists();

  /** The plain flag that each of a history's numbers stands for. */
  final SlotLists flags = new SlotLists();

  private long[] summaryMarks = {};

  void mirror(Band other) {
    peers.mirror(other.peers);
    flags.mirror(other.flags);
  }

  /** For the encoder, two words a slot: the history's offset and the run's records at a summary. */
  long[] summaryMarks() {
    summaryMarks = summaryMarks.length == 0 ? new long[2 * TIMELINES] : summaryMarks;
    return summaryMarks;
  }

  long heapBytes() {
    return (long) Long.BYTES * (peers.words.length + flags.words.length);
  }

  /** A timeline's place in its band. */
  static int slotOf(int timeline) {
    return timeline & (TIMELINES - 1);
  }

  /** Which of so many tasks may write the timeline's band, and its rows. */
  static int ownerOf(int timeline, int tasks) {
    return tasks == 1 ? 0 : timeline / TIMELINES % tasks;
  }
}
