package io.cutwatch.checker.index;

import io.cutwatch.history.CorruptHistoryException;

/**
 * What a history's numbers for peers and flags stand for. With each peer goes the latest time heard
 * from it, which makes the peers Fowler and Zwaenepoel's dependency vector. It is a view of part of
 * a {@link Band}.
 */
final class Declarations {
  private Band band;
  private int slot;

  Declarations(Band band, int timeline) {
    this.band = band;
    slot = Band.slotOf(timeline);
  }

  void moveTo(Band next, int timeline) {
    if (band != next) {
      band = next;
    }
    slot = Band.slotOf(timeline);
  }

  Band band() {
    return band;
  }

  /** If so, only the count of its peers is here. */
  boolean isShelved() {
    return band.peers.isShelved(slot);
  }

  void shelvePeers(int count) {
    band.peers.shelve(slot, count);
  }

  void unshelvePeers(long[] words) {
    band.peers.unshelve(slot, words);
  }

  /** The {@link PackedPoint} word of the peer with this number. */
  long peerWord(int peer) {
    return band.peers.get(slot, peer);
  }

  /** Where its peers start among the band's. */
  int firstPeer() {
    return band.peers.starts[slot];
  }

  int peerCount() {
    return band.peers.counts[slot];
  }

  boolean hasRoomForPeer() {
    return band.peers.hasRoom(slot);
  }

  void addPeer(int sender) {
    band.peers.add(slot, PackedPoint.of(sender, 0));
  }

  void addFlag(int flag) {
    band.flags.add(slot, flag);
  }

  /** The plain flag that has this number in the history. It throws if none has. */
  int flag(long number) {
    return (int) band.flags.get(slot, checked(number, band.flags.counts[slot]));
  }

  /** A receive's number for its sender, once that is known to have been declared. */
  int peer(long number) {
    return checked(number, peerCount());
  }

  private static int checked(long number, int count) {
    if (number >= count) {
      throw new CorruptHistoryException("a record uses a peer or flag that was never declared");
    }
    return (int) number;
  }
}
