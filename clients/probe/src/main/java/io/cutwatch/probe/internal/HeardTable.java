package io.cutwatch.probe.internal;

import io.cutwatch.history.HistoryFormat;

/**
 * For direct stamps, each peer's number and the latest time recorded for it. The table is a bare
 * array, so that a receive reaches its peer in one step and on one cache line.
 *
 * <pre>
 * open addressing; a slot is two words:
 *   label: the number's high 15 bits, 1, id (48 bits)
 *   entry: 0, time (46 bits), the number's low 17 bits
 * </pre>
 */
final class HeardTable {
  private static final int SLOT_WORDS = 2;
  private static final int FIRST_SLOTS = 8;
  private static final long PRESENT = 1L << 48;
  private static final int HIGH_SHIFT = 49;
  private static final int LOW_BITS = 17;
  private static final int LOW_MASK = (1 << LOW_BITS) - 1;

  private HeardTable() {}

  static long[] empty() {
    return new long[FIRST_SLOTS * SLOT_WORDS];
  }

  /** What {@link #homeOf} needs. A copy lets the slot be fetched along with the array's length. */
  static int mask(long[] table) {
    return table.length - SLOT_WORDS;
  }

  /** The slot in which a peer is unless it collided. */
  static int homeOf(long id, int mask) {
    return (int) ((id * Hash.GOLDEN_RATIO) >>> 48) & mask;
  }

  static int after(int slot, int mask) {
    return (slot + SLOT_WORDS) & mask;
  }

  /** A peer's label if its number is no more than {@link #lowNumber}. */
  static long usualLabel(long id) {
    return id | PRESENT;
  }

  static int lowNumber(long entry) {
    return (int) entry & LOW_MASK;
  }

  static long entry(long time, int number) {
    return (time << LOW_BITS) | (number & LOW_MASK);
  }

  /** The peer's slot, or the empty one that it would take. */
  static int slotOf(long[] table, long id) {
    int slot = homeOf(id, mask(table));
    while (!isEmpty(table, slot) && (table[slot] & HistoryFormat.ID_MASK) != id) {
      slot = after(slot, mask(table));
    }
    return slot;
  }

  static boolean isEmpty(long[] table, int slot) {
    return table[slot] == 0;
  }

  static int number(long[] table, int slot) {
    return ((int) (table[slot] >>> HIGH_SHIFT) << LOW_BITS) | lowNumber(table[slot + 1]);
  }

  static long time(long[] table, int slot) {
    return table[slot + 1] >>> LOW_BITS;
  }

  static void setTime(long[] table, int slot, long time) {
    table[slot + 1] = entry(time, lowNumber(table[slot + 1]));
  }

  /** Leaves {@link #setTime} to whoever carries out the proposal. */
  static void proposeTime(Proposal proposal, long[] table, int slot, long time) {
    proposal.replace(table, slot + 1, entry(time, lowNumber(table[slot + 1])));
  }

  /**
   * Adds an absent peer at time 0, and returns the table to use from now on, at most half full.
   *
   * @param size how many peers it has, below {@link PeerTable#CAPACITY}
   */
  static long[] with(long[] table, int size, long id, int number) {
    long[] roomy = size >= table.length / SLOT_WORDS / 2 ? doubled(table) : table;
    put(roomy, ((long) (number >>> LOW_BITS) << HIGH_SHIFT) | usualLabel(id), entry(0, number));
    return roomy;
  }

  private static long[] doubled(long[] table) {
    long[] larger = new long[2 * table.length];
    for (int slot = 0; slot < table.length; slot += SLOT_WORDS) {
      if (!isEmpty(table, slot)) {
        put(larger, table[slot], table[slot + 1]);
      }
    }
    return larger;
  }

  private static void put(long[] table, long label, long entry) {
    int slot = slotOf(table, label & HistoryFormat.ID_MASK);
    table[slot] = label;
    table[slot + 1] = entry;
  }
}
