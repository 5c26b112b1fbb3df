package io.cutwatch.checker.index;

import io.cutwatch.checker.scratch.Loader;
import io.cutwatch.checker.scratch.Saver;
import io.cutwatch.history.CorruptHistoryException;
import java.util.Arrays;

/**
 * What a history's numbers for peers and flags stand for, and how often each flag has changed. With
 * each peer goes the latest time heard from it, which makes the peers Fowler and Zwaenepoel's
 * dependency vector. It is a view of part of a {@link Band}.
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

  /** If so, only the count of its peers is here. */
  boolean isShelved() {
    return band.isShelved(slot);
  }

  void shelvePeers(int count) {
    band.shelve(slot, count);
  }

  void unshelvePeers(long[] words) {
    band.unshelve(slot, words);
  }

  /** The {@link PackedPoint} word of the peer with this number. */
  long peerWord(int peer) {
    return band.peers[band.peerStarts[slot] + peer];
  }

  long[] copyPeers() {
    return Arrays.copyOfRange(
        band.peers, band.peerStarts[slot], band.peerStarts[slot] + peerCount());
  }

  Band band() {
    return band;
  }

  /** Where its peers start among the band's. */
  int firstPeer() {
    return band.peerStarts[slot];
  }

  int peerCount() {
    return band.peerCounts[slot];
  }

  int flagCount() {
    return band.flagCounts[slot];
  }

  boolean hasRoomForPeer() {
    return band.hasRoomForPeer(slot);
  }

  void addPeer(int sender) {
    band.addPeer(slot, PackedPoint.of(sender, 0));
  }

  private DeclaredFlags flags() {
    return band.flags[slot];
  }

  void addFlag(int flag) {
    long before = flags().heapBytes();
    flags().add(flag);
    band.flagCounts[slot] = flags().count();
    band.flagBytes += flags().heapBytes() - before;
  }

  /** The plain flag that has this number in the history. */
  int flag(int number) {
    return flags().flag(number);
  }

  boolean hasFlag(int flag) {
    return flags().has(flag);
  }

  long changeCount(int flag, boolean raised) {
    return flags().changeCount(flag, raised);
  }

  boolean hasFallBeforeRaise() {
    return flags().hasFallBeforeRaise();
  }

  /** All but the peers, which the {@link Summaries} save. */
  void saveFlags(Saver out) {
    flags().save(out);
  }

  void loadFlags(Loader in) {
    long before = flags().heapBytes();
    flags().load(in);
    band.flagCounts[slot] = flags().count();
    band.flagBytes += flags().heapBytes() - before;
    band.flagBytes += DeclaredFlags.BYTES_PER_FIRST_RAISE * flags().raisedFlags();
  }

  void requireFlag(long number) {
    checked(number, flagCount());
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
