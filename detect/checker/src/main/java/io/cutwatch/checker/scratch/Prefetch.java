package io.cutwatch.checker.scratch;

import java.util.Arrays;

/**
 * Brings many scattered words into the processor's cache. Java has no instruction for that, but
 * loads that do not depend on each other overlap. It changes nothing, and reads no page from disk.
 */
public final class Prefetch {
  private static final int LINE_WORDS = 8;

  private final Scratch scratch;
  private long[] addresses = new long[16];
  private int[] places = new int[16];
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
    places = new int[2 * count];
    words = new long[2 * count];
  }

  /** Replaces each address by the one that is stored at this offset from it, or by NULL. */
  public void follow(int offset) {
    scratch.locate(addresses, places, count);
    for (int i = 0; i < count; i++) {
      addresses[i] = word(i, offset);
    }
  }

  public int size() {
    return count;
  }

  public long address(int index) {
    return addresses[index];
  }

  /** Loads so many words from each address, as far as its page goes. */
  public void load(int length) {
    scratch.locate(addresses, places, count);
    for (int word = 0; word < length + LINE_WORDS - 1; word += LINE_WORDS) {
      scratch.touch(places, Math.min(word, length - 1), count);
    }
  }

  /** One that was just {@link #load}ed, or else 0. Nothing may have used the scratch since. */
  public long word(int index, int offset) {
    return scratch.near(places[index], offset);
  }

  /** Takes what was added for hashes, and replaces each by its likely value, or by NULL. */
  public void lookUpIn(HashIndex index) {
    index.peekAll(addresses, count, words, places);
  }
}
