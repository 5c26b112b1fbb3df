package io.cutwatch.checker.index;

import io.cutwatch.history.HistoryDecoder;
import io.cutwatch.history.PeerNumbers;

/**
 * Writes a page's {@link ReceiveRow}s. The receives of several histories wait to have their senders
 * looked up together, since in one long loop the cache misses overlap.
 */
final class ReceiveSection {
  /** Between two looks at the time and the block's size. */
  private static final int AT_ONCE = 64;

  private static final int CAPACITY = 12 * AT_ONCE;

  private final Draft draft;

  /** For each receive that waits, the receiver's time and then the sender's. */
  private final long[] times = new long[2 * CAPACITY];

  /** For each, its sender's index in a table of peers; once looked up, the sender. */
  private final int[] senders = new int[CAPACITY];

  private int waiting;

  /** For each history that has some waiting, its timeline and where they end. */
  private final int[] runs = new int[2 * Band.TIMELINES];

  private int runsEnd;
  private int lastEnd;

  @SuppressWarnings("UnusedVariable") // Written so that the compiler keeps the loads.
  private long touched;

  ReceiveSection(Draft draft) {
    this.draft = draft;
  }

  /** Whether it can take both of the next two calls, and then end a run. */
  boolean hasRoom() {
    return waiting + AT_ONCE < CAPACITY && runsEnd < runs.length;
  }

  /** Reads as many ordinary receives as come next, up to a few dozen, or to this time. */
  void readSome(HistoryDecoder record, int firstPeer, int peerCount, long untilTime) {
    waiting =
        record.nextReceives(
            firstPeer, peerCount, senders, times, waiting, waiting + AT_ONCE, untilTime);
  }

  int waiting() {
    return waiting;
  }

  /** Turns the peers' numbers from this receive on into places, and drops the forgotten. */
  void place(int from, PeerNumbers peers, int firstPeer, ForgottenPeers forgotten) {
    int end = waiting;
    int kept = from;
    waiting = from; // If one is refused, none of them counts as read.
    for (int i = from; i < end; i++) {
      int place = peers.placeOf(senders[i]);
      if (place == PeerNumbers.FORGOTTEN) {
        forgotten.requireOld(times[2 * i + 1]);
      } else {
        senders[kept] = firstPeer + place;
        times[2 * kept] = times[2 * i];
        times[2 * kept++ + 1] = times[2 * i + 1];
      }
    }
    waiting = kept;
  }

  /** Adds the receive that was just read. */
  void add(HistoryDecoder record, int peer) {
    senders[waiting] = peer;
    times[2 * waiting] = record.heardAt();
    times[2 * waiting++ + 1] = record.sentAt();
  }

  /** Those since the last call are this history's. */
  void endRun(RecordState history) {
    if (waiting > lastEnd) {
      history.receivedAt(times[2 * waiting - 2]);
      runsEnd += runsEnd > 0 && runs[runsEnd - 2] == history.number() ? 0 : 2;
      runs[runsEnd - 2] = history.number();
      runs[runsEnd - 1] = waiting;
      lastEnd = waiting;
    }
  }

  /**
   * Writes those that wait, and returns how many they were.
   *
   * @param peers {@link PackedPoint} words, with the latest time that was heard from each
   * @param areNews whether to raise those times
   */
  int write(long[] peers, boolean areNews) {
    int count = waiting;
    long sum = 0;
    for (int i = 0; i < count; i++) {
      sum += peers[senders[i]];
    }
    touched = sum;
    int allSenders = 0;
    long allLags = 0;
    for (int i = 0; i < count; i++) {
      long before = peers[senders[i]];
      long heard = (before ^ PackedPoint.time(before)) | times[2 * i + 1];
      // A probe records only news, so this is nearly always so.
      if (areNews && heard > before) {
        peers[senders[i]] = heard;
      }
      senders[i] = PackedPoint.timeline(before);
      allSenders |= senders[i];
      allLags |= times[2 * i] - times[2 * i + 1];
    }
    for (int run = 0, from = 0; run < runsEnd; run += 2) {
      while (from < runs[run + 1]) {
        from =
            writeRow(
                runs[run],
                from,
                runs[run + 1],
                ReceiveRow.bits(allSenders),
                ReceiveRow.bits(allLags));
      }
    }
    waiting = 0;
    runsEnd = 0;
    lastEnd = 0;
    return count;
  }

  /** Writes as many as fit one row, which the first always does. Returns where they end. */
  private int writeRow(int timeline, int from, int end, int senderBits, int lagBits) {
    int to = Math.min(end, from + ReceiveRow.MAX_COUNT);
    while (senderBits + lagBits + ReceiveRow.bits(times[2 * to - 2] - times[2 * from])
        > Long.SIZE) {
      to = (from + to) >>> 1;
    }
    long latest = times[2 * to - 2];
    int ageBits = ReceiveRow.bits(latest - times[2 * from]);
    int width = senderBits + ageBits + lagBits;
    int at = ReceiveRow.begin(draft, timeline, latest, to - from, senderBits, ageBits, width);
    long[] out = draft.words;
    long open = out[at / Long.SIZE];
    for (int i = from; i < to; i++, at += width) {
      long time = times[2 * i];
      long lag = time - times[2 * i + 1];
      long entry = ReceiveRow.entry(senders[i], latest - time, lag, senderBits, ageBits);
      open = ReceiveRow.put(out, at, open, entry, width);
    }
    return to;
  }
}
