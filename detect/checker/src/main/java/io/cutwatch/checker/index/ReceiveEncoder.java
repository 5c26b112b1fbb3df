package io.cutwatch.checker.index;

import io.cutwatch.history.HistoryDecoder;
import io.cutwatch.history.PeerNumbers;

/**
 * Writes pages of {@link ReceiveRow}s. The receives of several histories wait to have their senders
 * looked up together, since in one long loop the cache misses overlap.
 */
final class ReceiveEncoder {
  /** Between two looks at the time and the block's size. */
  private static final int AT_ONCE = 64;

  private static final int CAPACITY = 12 * AT_ONCE;

  private static final int MAX_ROW = 64;

  /** Is told of receives as they are written. They are laid out as {@link MessagesBySender} are. */
  interface Listener {
    Listener NONE = (timeline, messages, from, to) -> {};

    /** Those between two indexes of the words are one history's. */
    void heard(int timeline, long[] messages, int from, int to);

    /** Follows the calls for all the histories in so many words. */
    default void heardAll(long[] messages, int length) {}
  }

  final PageWriter page = new PageWriter(RowLists.PLACE);

  /** How many receives it has written, for their taker to clear. */
  long count;

  private final Listener listener;

  /**
   * For each receive that waits, the receiver's time and then the sender's. Writing makes them
   * {@link PackedPoint} words.
   */
  private final long[] times = new long[2 * CAPACITY];

  /** For each, its sender's index in a table of peers. */
  private final int[] senders = new int[CAPACITY];

  private int waiting;

  /** For each history that has some waiting, its timeline and where they end. */
  private final int[] runs = new int[2 * Band.TIMELINES];

  private int runsEnd;
  private int lastEnd;

  // The bits that the waiting receives need.
  private int senderBits;
  private int lagBits;

  @SuppressWarnings("UnusedVariable") // Written so that the compiler keeps the loads.
  private long touched;

  ReceiveEncoder(Listener listener) {
    this.listener = listener;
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
   * Writes those that wait.
   *
   * @param peers {@link PackedPoint} words, with the latest time that was heard from each
   * @param areNews whether to raise those times
   */
  void write(long[] peers, boolean areNews) {
    lookUp(peers, areNews ? -1 : 0);
    for (int run = 0, from = 0; run < runsEnd; run += 2) {
      int first = from;
      while (from < runs[run + 1]) {
        from = writeRow(runs[run], from, runs[run + 1]);
      }
      listener.heard(runs[run], times, 2 * first, 2 * from);
    }
    listener.heardAll(times, 2 * waiting);
    count += waiting;
    waiting = 0;
    runsEnd = 0;
    lastEnd = 0;
  }

  private void lookUp(long[] peers, long raiseMask) {
    int[] indexes = senders;
    long[] pairs = times;
    int length = waiting;
    long sum = 0;
    for (int i = 0; i < length; i++) {
      sum += peers[indexes[i]];
    }
    touched = sum;
    long allSent = 0;
    long allLags = 0;
    for (int i = 0; i < length; i++) {
      long before = peers[indexes[i]];
      long sentAt = pairs[2 * i + 1];
      long lead = PackedPoint.time(before) - sentAt;
      long sent = before - lead;
      // A probe records only news, so this is nearly always so.
      if ((lead & raiseMask) < 0) {
        peers[indexes[i]] = sent;
      }
      pairs[2 * i + 1] = sent;
      allSent |= sent;
      allLags |= pairs[2 * i] - sentAt;
    }
    senderBits = ReceiveRow.bits(PackedPoint.timeline(allSent));
    lagBits = ReceiveRow.bits(allLags);
  }

  /** Writes as many as fit one row, which the first always does. Returns where they end. */
  private int writeRow(int timeline, int from, int end) {
    int to = Math.min(end, from + MAX_ROW);
    while (senderBits + lagBits + ReceiveRow.bits(times[2 * to - 2] - times[2 * from])
        > Long.SIZE) {
      to = (from + to) >>> 1;
    }
    long latest = times[2 * to - 2];
    int ageBits = ReceiveRow.bits(latest - times[2 * from]);
    int width = senderBits + ageBits + lagBits;
    int at = ReceiveRow.begin(page.draft, latest, to - from, senderBits, ageBits, width);
    page.noteRow(timeline, latest, at, to - from);
    pack(PackedPoint.of(timeline, 0), 2 * from, 2 * to, ReceiveRow.firstBit(at), ageBits, width);
    return to;
  }

  private void pack(long receiver, int from, int to, int firstBit, int ageBits, int width) {
    long[] pairs = times;
    long[] out = page.draft.words;
    int otherBits = senderBits;
    long latest = pairs[to - 2];
    long open = 0;
    int bit = firstBit;
    for (int at = from; at < to; at += 2, bit += width) {
      long time = pairs[at];
      long sent = pairs[at + 1];
      long lag = time - PackedPoint.time(sent);
      long entry =
          ReceiveRow.entry(PackedPoint.timeline(sent), latest - time, lag, otherBits, ageBits);
      open = ReceiveRow.put(out, bit, open, entry, width);
      pairs[at] = receiver | time;
    }
    ReceiveRow.end(out, bit, open);
  }
}
