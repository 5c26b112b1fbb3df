package io.cutwatch.probe.internal;

/**
 * For direct stamps, each peer's number and the latest time recorded for it. The table is a bare
 * array, so that a receive reaches its peer in one step and on one cache line.
 *
 * <pre>
 * open addressing; a slot is two words:
 *   id (48 bits), 1, the number's high 15 bits
 *   time (46 bits, in 48), the number's low 16 bits
 * </pre>
 */
final class HeardTable {
  private static final int SLOT_WORDS = 2;
  private static final int FIRST_SLOTS = 8;
  private static final int MOST_SLOTS = 2 * PeerTable.CAPACITY;
  private static final int PRESENT = 0x8000;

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

  static boolean holds(long[] table, int slot, long id) {
    return otherPeer(table, slot, id) == 0;
  }

  /** 0 if the slot holds this peer. */
  static long otherPeer(long[] table, int slot, long id) {
    return (table[slot] >>> 15) ^ ((id << 1) + 1);
  }

  /** The peer's slot, or the empty one that it would take. */
  static int slotOf(long[] table, long id) {
    int slot = homeOf(id, mask(table));
    while (!holds(table, slot, id) && !isEmpty(table, slot)) {
      slot = (slot + SLOT_WORDS) & mask(table);
    }
    return slot;
  }

  static boolean isEmpty(long[] table, int slot) {
    return table[slot] == 0;
  }

  static int number(long[] table, int slot) {
    return (((int) table[slot] & ~PRESENT) << 16) | (char) table[slot + 1];
  }

  static long time(long[] table, int slot) {
    return table[slot + 1] >>> 16;
  }

  static void setTime(long[] table, int slot, long time) {
    table[slot + 1] = (time << 16) | (char) table[slot + 1];
  }

  /** Leaves {@link #setTime} to whoever carries out the proposal. */
  static void proposeTime(Proposal proposal, long[] table, int slot, long time) {
    proposal.replace(table, slot + 1, (time << 16) | (char) table[slot + 1]);
  }

  /**
   * Adds an absent peer at time 0, and returns the table to use from now on. It is kept a quarter
   * full, since a collision is a mispredicted branch, or half at the largest size.
   *
   * @param size how many peers it has, below {@link PeerTable#CAPACITY}
   */
  static long[] with(long[] table, int size, long id, int number) {
    int slots = table.length / SLOT_WORDS;
    long[] roomy = size >= slots / 4 && slots < MOST_SLOTS ? doubled(table) : table;
    put(roomy, (id << 16) | PRESENT | (number >>> 16), (char) number);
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

  private static void put(long[] table, long first, long second) {
    int slot = slotOf(table, first >>> 16);
    table[slot] = first;
    table[slot + 1] = second;
  }
}
