package io.cutwatch.probe.internal;

import org.jspecify.annotations.Nullable;

/**
 * The keyed flags of a probe that are true, in bounded memory. It lets the probe skip a set that
 * changes nothing, and raise every true flag again after a gap. Once a key has not fitted, every
 * set of an absent key counts as a change.
 *
 * <p>A key is a number with null text, or text with its hash code as the number.
 */
final class TrueKeys {
  /** Receives the members. */
  interface Visitor {
    void visit(int flag, long number, @Nullable String text);
  }

  private static final int MAX_KEYS = 1 << 15;
  private static final int MAX_TEXT_BYTES = 1 << 20;
  private static final int STRING_OVERHEAD_BYTES = 48;
  private static final int FIRST_SLOTS = 8;

  /**
   * Open addressing, an eighth full, or half at the largest size. A slot is a tag and a number,
   * side by side so that they come in one cache line. The tag is 0, or its flag's index * 2 + 2,
   * plus 1 if the key is text.
   */
  private long[] slots = new long[2 * FIRST_SLOTS];

  private @Nullable String[] texts = new String[FIRST_SLOTS];
  private int mask = FIRST_SLOTS - 1;
  private int size;
  private int textBytes;
  private boolean complete = true;

  /** Whether every true key is a member. */
  boolean isComplete() {
    return complete;
  }

  /** Returns whether the flag may have changed. */
  boolean set(int flag, long number, @Nullable String text, boolean value) {
    long tag = 2L * flag + (text == null ? 2 : 3);
    int slot = home(tag, number);
    while (tag(slot) != 0) {
      if (tag(slot) == tag
          && number(slot) == number
          && (text == null || text.equals(texts[slot]))) {
        if (!value) {
          remove(slot);
        }
        return !value;
      }
      slot = (slot + 1) & mask;
    }
    if (value) {
      add(slot, tag, number, text);
    }
    return value || !complete;
  }

  void forEach(Visitor visitor) {
    for (int slot = 0; slot <= mask; slot++) {
      if (tag(slot) != 0) {
        visitor.visit((int) tag(slot) / 2 - 1, number(slot), texts[slot]);
      }
    }
  }

  private void add(int slot, long tag, long number, @Nullable String text) {
    if (size == MAX_KEYS || textBytes + cost(text) > MAX_TEXT_BYTES) {
      complete = false;
      return;
    }
    put(slot, tag, number);
    if (text != null) {
      texts[slot] = text;
      textBytes += cost(text);
    }
    if (++size > (mask + 1) / 8 && mask + 1 < 2 * MAX_KEYS) {
      grow();
    }
  }

  /** Closes the hole by moving back the members that probed past it. */
  private void remove(int slot) {
    size--;
    if (isText(slot)) {
      textBytes -= cost(texts[slot]);
      texts[slot] = null;
    }
    int hole = slot;
    for (int next = (slot + 1) & mask; tag(next) != 0; next = (next + 1) & mask) {
      if (((next - home(tag(next), number(next))) & mask) >= ((next - hole) & mask)) {
        put(hole, tag(next), number(next));
        if (isText(next)) {
          texts[hole] = texts[next];
          texts[next] = null;
        }
        hole = next;
      }
    }
    put(hole, 0, 0);
  }

  private void grow() {
    long[] oldSlots = slots;
    @Nullable String[] oldTexts = texts;
    slots = new long[2 * oldSlots.length];
    texts = new String[2 * oldTexts.length];
    mask = texts.length - 1;
    for (int old = 0; old < oldTexts.length; old++) {
      long tag = oldSlots[2 * old];
      long number = oldSlots[2 * old + 1];
      if (tag != 0) {
        int slot = home(tag, number);
        while (tag(slot) != 0) {
          slot = (slot + 1) & mask;
        }
        put(slot, tag, number);
        texts[slot] = oldTexts[old];
      }
    }
  }

  private long tag(int slot) {
    return slots[2 * slot];
  }

  private long number(int slot) {
    return slots[2 * slot + 1];
  }

  private boolean isText(int slot) {
    return (tag(slot) & 1) != 0;
  }

  private void put(int slot, long tag, long number) {
    slots[2 * slot] = tag;
    slots[2 * slot + 1] = number;
  }

  /** Takes the product's high bits, as many as the table needs. */
  private int home(long tag, long number) {
    return (int) (((((number + (tag << 40)) * Hash.GOLDEN_RATIO) >>> 32) * (mask + 1)) >>> 32);
  }

  private static int cost(@Nullable String text) {
    return text == null ? 0 : STRING_OVERHEAD_BYTES + 2 * text.length();
  }
}
