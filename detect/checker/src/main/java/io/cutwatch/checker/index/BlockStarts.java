package io.cutwatch.checker.index;

import java.util.Arrays;
import java.util.function.IntFunction;

/**
 * The news of where {@link Block}s start, with the {@link Summaries} taken there.
 *
 * <pre>
 * entry:  timeline, offset, time, position, wall time, how many words its summary has; those words
 * </pre>
 */
final class BlockStarts {
  private static final int OFFSET = 1;
  private static final int TIME = 2;
  private static final int POSITION = 3;
  private static final int WALL = 4;
  private static final int SUMMARY_WORDS = 5;
  private static final int SUMMARY = 6;
  private static final int NO_SUMMARY = -1;

  /** Keeps summaries to about a tenth of the history's size. */
  private static final int HISTORY_BYTES_PER_PEER = 96;

  /** A hub has a thirtieth of all records or more. Every search meets it, so it gets more. */
  private static final int HUB_BYTES_PER_PEER = 24;

  private static final int RUN_RECORDS_PER_HUB_BYTE = 10;
  private static final int MIN_HUB_PEERS = 64;

  private BlockStarts() {}

  /** Starts a block at this offset. */
  static void write(Draft draft, RecordState history, long offset, boolean summarises) {
    history.markBlock(offset);
    Declarations declared = history.declared;
    draft.addAll(history.number(), offset, history.known(), history.position());
    draft.addAll(history.latestWall(), summarises ? declared.peerCount() : NO_SUMMARY);
    if (summarises) {
      draft.add(declared.band().peers.words, declared.firstPeer(), declared.peerCount());
    }
  }

  /** For a block that starts when so many records of all histories have been encoded. */
  static boolean takesSummary(RecordState history, long offset, long runRecords) {
    long[] marks = history.declared.band().summaryMarks();
    int at = 2 * Band.slotOf(history.number());
    int peers = history.declared.peerCount();
    long bytes = offset - marks[at];
    boolean isHub =
        peers >= MIN_HUB_PEERS && bytes * RUN_RECORDS_PER_HUB_BYTE > runRecords - marks[at + 1];
    if (bytes < (long) peers * (isHub ? HUB_BYTES_PER_PEER : HISTORY_BYTES_PER_PEER)) {
      return false;
    }
    marks[at] = offset;
    marks[at + 1] = runRecords;
    return true;
  }

  static void takeIn(Draft section, IntFunction<Timeline> timelines) {
    long[] words = section.words;
    for (int at = 0; at < section.size; ) {
      Timeline timeline = timelines.apply((int) words[at]);
      long time = words[at + TIME];
      timeline
          .blocks()
          .start(new Block.Start(words[at + OFFSET], time, words[at + POSITION], words[at + WALL]));
      timeline.summaries().savePeers();
      int length = (int) words[at + SUMMARY_WORDS];
      at += SUMMARY;
      if (length != NO_SUMMARY) {
        timeline.summaries().add(time, Arrays.copyOfRange(words, at, at + length));
        at += length;
      }
    }
  }
}
