package io.cutwatch.checker.index;

import static io.cutwatch.history.HistoryFormat.RAISE_KEY;

import io.cutwatch.checker.scratch.Loader;
import io.cutwatch.checker.scratch.Saver;
import io.cutwatch.history.CorruptHistoryException;
import java.util.Arrays;
import java.util.stream.IntStream;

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

  /** What to add to a peer's number, to get the history's slot and the peer's index in the band. */
  int peerOffset() {
    return slot << Band.PEER_BITS | band.peerStarts[slot];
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

  void addFlag(int flag) {
    int index = Band.TIMELINES * band.flagCounts[slot]++ + slot;
    if (index >= band.flags.length) {
      band.flags = Arrays.copyOf(band.flags, index + index / 4 + Band.TIMELINES);
    }
    band.flags[index] = flag;
  }

  /** The plain flag that has this number in the history. */
  int flag(int number) {
    return band.flags[Band.TIMELINES * number + slot];
  }

  boolean hasFlag(int flag) {
    for (int i = 0; i < flagCount(); i++) {
      if (flag(i) == flag) {
        return true;
      }
    }
    return false;
  }

  /** Where the band counts such changes of this history. */
  int counterOf(int flag, boolean raised) {
    int index = indexOfCount(flag, raised);
    if (index >= band.changes.length) {
      band.changes = Arrays.copyOf(band.changes, index + index / 4 + Band.TIMELINES);
    }
    return index;
  }

  long changeCount(int flag, boolean raised) {
    int index = indexOfCount(Math.min(flag, band.changes.length / Band.TIMELINES + 1), raised);
    return index < band.changes.length ? band.changes[index] : 0;
  }

  private int indexOfCount(int flag, boolean raised) {
    return Band.TIMELINES * (2 * flag + (raised ? 0 : 1)) + slot;
  }

  static boolean countsRaises(int counter) {
    return counter / Band.TIMELINES % 2 == 0;
  }

  static int flagOf(int counter) {
    return counter / Band.TIMELINES / 2;
  }

  /** All but the peers, which the {@link Summaries} save. */
  void saveFlags(Saver out) {
    out.put(IntStream.range(0, flagCount()).map(this::flag).toArray(), flagCount());
    long[] counts = new long[band.changes.length / Band.TIMELINES + 1];
    int used = 0;
    for (int i = 0; Band.TIMELINES * i + slot < band.changes.length; i++) {
      counts[i] = band.changes[Band.TIMELINES * i + slot];
      used = counts[i] > 0 ? i + 1 : used;
    }
    out.put(counts, used);
  }

  void loadFlags(Loader in) {
    Arrays.stream(in.nextInts()).forEach(this::addFlag);
    long[] counts = in.nextLongs();
    if (Band.TIMELINES * counts.length > band.changes.length) {
      band.changes = Arrays.copyOf(band.changes, Band.TIMELINES * counts.length);
    }
    for (int i = 0; i < counts.length; i++) {
      band.changes[Band.TIMELINES * i + slot] = counts[i];
    }
  }

  /** The flag that a RAISE or LOWER record changes. */
  int flag(int type, long number) {
    return flag(checked(number, flagCount())) + (type >= RAISE_KEY ? 1 : 0);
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
