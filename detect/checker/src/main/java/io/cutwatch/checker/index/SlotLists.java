package io.cutwatch.checker.index;

import io.cutwatch.history.CorruptHistoryException;

/**
 * A list of words for each timeline of a {@link Band}, in one array. Lists only grow, and one that
 * outgrows its room moves them all to a new array. So a {@link #mirror} can share the words.
 */
final class SlotLists {
  private static final int MAX_WORDS = 1 << 26;
  private static final int NO_SLOT = -1;

  /** The first timeline's list and some room, then the second's. */
  long[] words = {};

  final int[] starts = new int[Band.TIMELINES + 1];
  final int[] counts = new int[Band.TIMELINES];

  /** A bit for each slot whose list is not in the array: see {@link EndedPeers}. */
  private long shelved;

  private long changes;

  /** Has the lists that the other has now, and does not see what is added later. */
  void mirror(SlotLists other) {
    if (changes != other.changes) {
      changes = other.changes;
      words = other.words;
      shelved = other.shelved;
      System.arraycopy(other.starts, 0, starts, 0, starts.length);
      System.arraycopy(other.counts, 0, counts, 0, counts.length);
    }
  }

  long get(int slot, int index) {
    return words[starts[slot] + index];
  }

  boolean hasRoom(int slot) {
    return starts[slot] + counts[slot] < starts[slot + 1];
  }

  void add(int slot, long word) {
    if (!hasRoom(slot)) {
      spread(slot);
    }
    words[starts[slot] + counts[slot]++] = word;
    changes++;
  }

  boolean isShelved(int slot) {
    return (shelved >>> slot & 1) != 0;
  }

  void shelve(int slot, int count) {
    shelved |= 1L << slot;
    counts[slot] = count;
    changes++;
    long kept = 0;
    for (int other = 0; other < Band.TIMELINES; other++) {
      kept += isShelved(other) ? 0 : roomFor(other);
    }
    if (2 * kept < words.length) {
      spread(NO_SLOT);
    }
  }

  void unshelve(int slot, long[] list) {
    if (!hasRoom(slot)) {
      spread(slot);
    }
    shelved &= ~(1L << slot);
    changes++;
    System.arraycopy(list, 0, words, starts[slot], list.length);
  }

  private int roomFor(int slot) {
    return counts[slot] + counts[slot] / 4 + 2;
  }

  /** Gives all more room, and the full one enough to pay for the copying. */
  private void spread(int full) {
    int[] before = starts.clone();
    for (int slot = 0; slot < Band.TIMELINES; slot++) {
      int more = slot == full ? words.length / Band.TIMELINES : 0;
      int room = isShelved(slot) && slot != full ? 0 : roomFor(slot);
      starts[slot + 1] = starts[slot] + room + more;
    }
    if (starts[Band.TIMELINES] > MAX_WORDS) {
      System.arraycopy(before, 0, starts, 0, before.length);
      throw new CorruptHistoryException(
          "it and its neighbours have declared too many peers or flags");
    }
    long[] spread = new long[starts[Band.TIMELINES]];
    for (int slot = 0; slot < Band.TIMELINES; slot++) {
      int held = isShelved(slot) ? 0 : Math.min(counts[slot], before[slot + 1] - before[slot]);
      System.arraycopy(words, before[slot], spread, starts[slot], held);
    }
    words = spread;
  }
}
