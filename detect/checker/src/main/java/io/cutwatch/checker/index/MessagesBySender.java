package io.cutwatch.checker.index;

import java.util.Arrays;

/**
 * The messages that one task has read in a pass, divided by their senders' {@link Band}s into
 * <em>partitions</em>, for the {@link TransposeTask}s. Those are few enough to be written as
 * streams, and one is short enough to be sorted in the cache.
 *
 * <pre>
 * message:  the {@link PackedPoint} word of its receive, then that of its sending
 * </pre>
 */
final class MessagesBySender {
  static final int PARTITION_BITS = 5;
  static final int PARTITIONS = 1 << PARTITION_BITS;
  static final int RECEIVED = 0;
  static final int SENT = 1;
  static final int WORDS = 2;

  private static final int FIRST_WORDS = 8 * WORDS;
  private static final int KEPT_WORDS = 1 << 11;
  private static final long[] NO_WORDS = {};

  private final long[][] partitions = new long[PARTITIONS][];
  private final int[] sizes = new int[PARTITIONS];

  MessagesBySender() {
    Arrays.fill(partitions, NO_WORDS);
  }

  private static int partitionOf(long sent) {
    return PackedPoint.timeline(sent) >> Band.SLOT_BITS & (PARTITIONS - 1);
  }

  /** Adds the messages in so many words. */
  void add(long[] messages, int length) {
    for (int at = addWhileRoom(messages, 0, length); at < length; ) {
      int full = partitionOf(messages[at + SENT]);
      partitions[full] =
          Arrays.copyOf(partitions[full], FIRST_WORDS + sizes[full] + sizes[full] / 4 * WORDS);
      at = addWhileRoom(messages, at, length);
    }
  }

  /** A loop with no call in it keeps its variables in registers. */
  private int addWhileRoom(long[] messages, int from, int length) {
    long[][] all = partitions;
    int[] filled = sizes;
    int at = from;
    for (; at < length; at += WORDS) {
      long sent = messages[at + SENT];
      int partition = partitionOf(sent);
      long[] out = all[partition];
      int size = filled[partition];
      if (size == out.length) {
        break;
      }
      out[size + RECEIVED] = messages[at + RECEIVED];
      out[size + SENT] = sent;
      filled[partition] = size + WORDS;
    }
    return at;
  }

  long[] words(int partition) {
    return partitions[partition];
  }

  /** In words. */
  int size(int partition) {
    return sizes[partition];
  }

  /** The word for the sending of the message that this number picks, or 0 if it has none. */
  long sample(long hash) {
    int total = Arrays.stream(sizes).sum() / WORDS;
    if (total == 0) {
      return 0;
    }
    int at = WORDS * Math.floorMod(hash, total);
    int partition = 0;
    while (at >= sizes[partition]) {
      at -= sizes[partition++];
    }
    return partitions[partition][at + SENT];
  }

  /** A partition that was far longer than its contents, as after a backlog, lets its words go. */
  void clear() {
    for (int partition = 0; partition < PARTITIONS; partition++) {
      int length = partitions[partition].length;
      if (length > KEPT_WORDS && sizes[partition] < length / 64) {
        partitions[partition] = NO_WORDS;
      }
      sizes[partition] = 0;
    }
  }
}
