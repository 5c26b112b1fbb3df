package io.cutwatch.checker.index;

import static io.cutwatch.history.HistoryFormat.RAISE_KEY;

import io.cutwatch.history.CorruptHistoryException;
import java.util.Arrays;

/**
 * What a history's numbers for peers and flags stand for. With each peer goes the latest time heard
 * from it, which makes the peers Fowler and Zwaenepoel's dependency vector.
 */
final class Declarations {
  private static final long[] NO_PEERS = {};
  private static final int[] NO_FLAGS = {};

  /** {@link PackedPoint} words. */
  long[] peers = NO_PEERS;

  int peerCount;
  int[] flags = NO_FLAGS;
  int flagCount;

  void addPeer(int sender) {
    if (peerCount == peers.length) {
      peers = Arrays.copyOf(peers, peerCount + peerCount / 4 + 4);
    }
    peers[peerCount++] = PackedPoint.of(sender, 0);
  }

  void addFlag(int flag) {
    if (flagCount == flags.length) {
      flags = Arrays.copyOf(flags, 2 * flagCount + 2);
    }
    flags[flagCount++] = flag;
  }

  boolean hasFlag(int flag) {
    for (int i = 0; i < flagCount; i++) {
      if (flags[i] == flag) {
        return true;
      }
    }
    return false;
  }

  /** The flag that a RAISE or LOWER record changes. */
  int flag(int type, long number) {
    return flags[checked(number, flagCount)] + (type >= RAISE_KEY ? 1 : 0);
  }

  /** A receive's number for its sender, once that is known to have been declared. */
  int peer(long number) {
    return checked(number, peerCount);
  }

  /** The {@link PackedPoint} word of a receive. */
  long heard(long peer, long sentAt) {
    return PackedPoint.of(PackedPoint.timeline(peers[peer(peer)]), sentAt);
  }

  /** Loads what {@link #hear} will need into the processor's cache. The result means nothing. */
  long touch(int[] numbers, int from, int to) {
    long sum = 0;
    for (int i = from; i < to; i++) {
      sum += peers[numbers[i]];
    }
    return sum;
  }

  /** Notes the time of a new receive, and returns its {@link PackedPoint} word. */
  long hear(int peer, long sentAt) {
    long before = peers[peer];
    long heard = (before ^ PackedPoint.time(before)) | sentAt;
    // A probe records only news, so this is nearly always so.
    if (sentAt > PackedPoint.time(before)) {
      peers[peer] = heard;
    }
    return heard;
  }

  private static int checked(long number, int count) {
    if (number >= count) {
      throw new CorruptHistoryException("a record uses a peer or flag that was never declared");
    }
    return (int) number;
  }
}
