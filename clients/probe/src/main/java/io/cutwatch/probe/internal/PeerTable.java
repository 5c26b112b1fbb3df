package io.cutwatch.probe.internal;

import java.util.Arrays;

/** The latest time heard of each history, under dense indexes given in order of first sight. */
public final class PeerTable {
  /** The most histories that a table holds, and so the most entries in a vector clock. */
  public static final int CAPACITY = 1 << 14;

  static final int ABSENT = -1;

  private static final int FIRST_CAPACITY = 8;

  /**
   * Open addressing, at most a quarter full, since a collision is a mispredicted branch. A slot
   * holds an index plus one.
   */
  private char[] slots = new char[4 * FIRST_CAPACITY];

  private long[] ids = new long[FIRST_CAPACITY];
  private long[] times = new long[FIRST_CAPACITY];
  private int[] numbers = new int[FIRST_CAPACITY];
  private int size;

  PeerTable() {}

  int size() {
    return size;
  }

  int indexOf(long id) {
    return slots[slotOf(id)] - 1;
  }

  /** Adds an absent history at time 0 and returns its index. */
  int add(long id, int number) {
    if (size == ids.length) {
      grow();
    }
    ids[size] = id;
    times[size] = 0;
    numbers[size] = number;
    slots[slotOf(id)] = (char) (size + 1);
    return size++;
  }

  long id(int index) {
    return ids[index];
  }

  long time(int index) {
    return times[index];
  }

  void setTime(int index, long time) {
    times[index] = time;
  }

  /** The peer's number in this process's history. */
  int number(int index) {
    return numbers[index];
  }

  void setNumber(int index, int number) {
    numbers[index] = number;
  }

  private int slotOf(long id) {
    int mask = slots.length - 1;
    int slot = (int) ((id * Hash.GOLDEN_RATIO) >>> Long.numberOfLeadingZeros(mask));
    while (slots[slot] != 0 && ids[slots[slot] - 1] != id) {
      slot = (slot + 1) & mask;
    }
    return slot;
  }

  private void grow() {
    int capacity = 2 * size;
    times = Arrays.copyOf(times, capacity);
    numbers = Arrays.copyOf(numbers, capacity);
    ids = Arrays.copyOf(ids, capacity);
    slots = new char[4 * capacity];
    for (int index = 0; index < size; index++) {
      slots[slotOf(ids[index])] = (char) (index + 1);
    }
  }
}
