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
  private int count;

  @SuppressWarnings("UnusedVariable") // Written so that the compiler keeps the loads.
  private long loaded;

  public Prefetch(Scratch scratch) {
    this.scratch = scratch;
  }

  public void clear() {
    count = 0;
  }

  public void add(long address) {
    if (count == addresses.length) {
      addresses = Arrays.copyOf(addresses, 2 * count);
    }
    addresses[count++] = address;
  }

  /** Replaces each address by the one that is stored at this offset from it, or by NULL. */
  public void follow(int offset) {
    for (int i = 0; i < count; i++) {
      addresses[i] = scratch.peek(addresses[i] + offset);
    }
  }

  public int size() {
    return count;
  }

  public long address(int index) {
    return addresses[index];
  }

  /** Loads so many words from each address. */
  public void load(int words) {
    long sum = 0;
    for (int word = 0; word < words + LINE_WORDS - 1; word += LINE_WORDS) {
      int last = Math.min(word, words - 1);
      for (int i = 0; i < count; i++) {
        sum += scratch.peek(addresses[i] + last);
      }
    }
    loaded = sum;
  }

  /** Takes what was added for hashes, and replaces each by its likely value, or by NULL. */
  public void lookUpIn(HashIndex index) {
    long sum = 0;
    for (int i = 0; i < count; i++) {
      sum += index.peekFirstSlot(addresses[i]);
    }
    loaded = sum;
    for (int i = 0; i < count; i++) {
      addresses[i] = index.peek(addresses[i]);
    }
  }
}
