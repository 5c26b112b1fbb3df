package io.cutwatch.checker.index;

import io.cutwatch.history.CorruptHistoryException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/**
 * The {@link Declarations} of some neighbouring timelines, in arrays that they share. Only one task
 * of a pass writes a band, so the arrays can grow with no lock.
 */
final class Band {
  static final int SLOT_BITS = 6;
  static final int TIMELINES = 1 << SLOT_BITS;

  private static final int MAX_PEERS = 1 << 26;
  private static final int NO_SLOT = -1;

  /** The first timeline's peers and some room, then the second's. */
  long[] peers = {};

  final int[] peerStarts = new int[TIMELINES + 1];
  final int[] peerCounts = new int[TIMELINES];

  /** A bit for each slot whose peers are not in the array: see {@link EndedPeers}. */
  private long shelved;

  final DeclaredFlags[] flags = new DeclaredFlags[TIMELINES];

  /** How many each has declared, where it is no further cache miss. */
  final int[] flagCounts = new int[TIMELINES];

  /** What those take of the heap together. */
  long flagBytes;

  /** What this pass has for the index's scratch. Tasks that took its lock would queue for it. */
  final List<Runnable> scratchWrites = new ArrayList<>(0);

  Band() {
    Arrays.setAll(flags, slot -> new DeclaredFlags());
  }

  long heapBytes() {
    return (long) Long.BYTES * peers.length + flagBytes;
  }

  /** A timeline's place in its band. */
  static int slotOf(int timeline) {
    return timeline & (TIMELINES - 1);
  }

  /** Which of so many tasks may write the timeline's band, and its rows. */
  static int ownerOf(int timeline, int tasks) {
    return tasks == 1 ? 0 : timeline / TIMELINES % tasks;
  }

  /** Returns whether it is the history's first raise of the flag, which has this number there. */
  boolean countChange(int slot, int number, int flag, boolean raised) {
    boolean first = flags[slot].countChange(number, FlagNames.isKeyed(flag), raised) && raised;
    if (first) {
      flagBytes += DeclaredFlags.BYTES_PER_FIRST_RAISE;
    }
    return first;
  }

  boolean hasRoomForPeer(int slot) {
    return peerStarts[slot] + peerCounts[slot] < peerStarts[slot + 1];
  }

  void addPeer(int slot, long word) {
    if (!hasRoomForPeer(slot)) {
      spreadPeers(slot);
    }
    peers[peerStarts[slot] + peerCounts[slot]++] = word;
  }

  boolean isShelved(int slot) {
    return (shelved >>> slot & 1) != 0;
  }

  void shelve(int slot, int peerCount) {
    shelved |= 1L << slot;
    peerCounts[slot] = peerCount;
    long kept = 0;
    for (int other = 0; other < TIMELINES; other++) {
      kept += isShelved(other) ? 0 : roomFor(other);
    }
    if (2 * kept < peers.length) {
      spreadPeers(NO_SLOT);
    }
  }

  void unshelve(int slot, long[] words) {
    if (!hasRoomForPeer(slot)) {
      spreadPeers(slot);
    }
    shelved &= ~(1L << slot);
    System.arraycopy(words, 0, peers, peerStarts[slot], words.length);
  }

  private int roomFor(int slot) {
    return peerCounts[slot] + peerCounts[slot] / 4 + 2;
  }

  /** Gives all more room, and the full one enough to pay for the copying. */
  private void spreadPeers(int full) {
    int[] before = peerStarts.clone();
    for (int slot = 0; slot < TIMELINES; slot++) {
      int more = slot == full ? peers.length / TIMELINES : 0;
      int room = isShelved(slot) && slot != full ? 0 : roomFor(slot);
      peerStarts[slot + 1] = peerStarts[slot] + room + more;
    }
    if (peerStarts[TIMELINES] > MAX_PEERS) {
      System.arraycopy(before, 0, peerStarts, 0, before.length);
      throw new CorruptHistoryException("it and its neighbours have declared too many peers");
    }
    long[] spread = new long[peerStarts[TIMELINES]];
    for (int slot = 0; slot < TIMELINES; slot++) {
      int held = isShelved(slot) ? 0 : Math.min(peerCounts[slot], before[slot + 1] - before[slot]);
      System.arraycopy(peers, before[slot], spread, peerStarts[slot], held);
    }
    peers = spread;
  }
}
