package io.cutwatch.checker.scratch;

import java.util.Arrays;

/**
 * Brings many scattered words into the processor's cache. Java has no instruction for that, but
 * loads that do not depend on each other overlap. Loading reads no page from disk.
 */
public final class Prefetch {
  private static final int LINE_WORDS = 8;

  private final Scratch scratch;
  private long[] addresses = new long[16];
  private long[] places = new long[16];
  private long[] words = new long[16];
  private int count;

  public Prefetch(Scratch scratch) {
    this.scratch = scratch;
  }

  public void clear() {
    count = 0;
  }

  public void add(long address) {
    addIf(address, 1);
  }

  /** Adds it if the bit is 1, with no branch to mispredict. */
  public void addIf(long address, long bit) {
    if (count == addresses.length) {
      grow();
    }
    addresses[count] = address;
    count += (int) bit;
  }

  private void grow() {
    addresses = Arrays.copyOf(addresses, 2 * count);
    places = new long[2 * count];
    words = new long[2 * count];
  }

  /** Replaces each address by the one that is stored at this offset from it, or by NULL. */
  public void follow(int offset) {
    scratch.gather(addresses, offset, addresses, count);
  }

  public int size() {
    return count;
  }

  public long address(int index) {
    return addresses[index];
  }

  /** Loads so many words from each address. */
  public void load(int length) {
    for (int word = 0; word < length + LINE_WORDS - 1; word += LINE_WORDS) {
      scratch.gather(addresses, Math.min(word, length - 1), words, count);
    }
  }

  /** Takes what was added for hashes, and loads their slots. */
  public void loadSlotsIn(HashIndex index) {
    index.loadAhead(addresses, count, places, words);
  }

  /** The same, and then replaces each by its likely value, or by NULL. That may read from disk. */
  public void lookUpIn(HashIndex index) {
    loadSlotsIn(index);
    for (int i = 0; i < count; i++) {
      addresses[i] = index.findAny(addresses[i]);
    }
  }

  public void replace(int index, long address) {
    addresses[index] = address;
  }
}
