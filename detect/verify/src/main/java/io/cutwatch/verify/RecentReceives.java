package io.cutwatch.verify;

/** The last receives that were read of one history, in a ring. */
final class RecentReceives implements HistoryCursor.Receiver {
  /** For all histories together. A clock mostly depends on far fewer. */
  private static final int ALL_RECEIVES = 1 << 19;

  private static final int LEAST_RECEIVES = 32;
  private static final int MOST_RECEIVES = 512;

  private final int[] peers;

  /** When each was heard, and when it was sent. */
  private final long[] times;

  private long count;

  /** No receive that it lacks was heard later. */
  private long lostThrough;

  /** It begins after this time, in a run with so many histories. */
  RecentReceives(long after, int histories) {
    int share = ALL_RECEIVES / Math.max(1, histories);
    peers =
        new int[Integer.highestOneBit(Math.min(MOST_RECEIVES, Math.max(LEAST_RECEIVES, share)))];
    times = new long[2 * peers.length];
    lostThrough = after;
  }

  long heapBytes() {
    return (long) Integer.BYTES * peers.length + (long) Long.BYTES * times.length;
  }

  @Override
  public void heard(int peer, long heardAt, long sentAt) {
    int slot = (int) count++ & (peers.length - 1);
    lostThrough = Math.max(lostThrough, times[2 * slot]);
    peers[slot] = peer;
    times[2 * slot] = heardAt;
    times[2 * slot + 1] = sentAt;
  }

  /** Whether it has each of those read that was sent at this time or later. */
  boolean hasAllSentFrom(long floor) {
    return lostThrough <= floor;
  }

  /** Gives those that were sent from the floor on, and heard by the time. */
  void replay(long floor, long time, HistoryCursor.Receiver receiver) {
    for (long i = count - 1; i >= Math.max(0, count - peers.length); i--) {
      int slot = (int) i & (peers.length - 1);
      long heardAt = times[2 * slot];
      long sentAt = times[2 * slot + 1];
      if (heardAt <= floor) {
        return;
      }
      if (heardAt <= time && sentAt >= floor) {
        receiver.heard(peers[slot], heardAt, sentAt);
      }
    }
  }
}
