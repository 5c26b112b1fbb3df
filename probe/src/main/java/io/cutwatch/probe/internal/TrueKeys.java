package io.cutwatch.probe.internal;

import java.util.Objects;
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
   * Open addressing, an eighth full, or half at the largest size. A slot holds its flag's index
   * plus one.
   */
  private int[] flags = new int[FIRST_SLOTS];

  private long[] numbers = new long[FIRST_SLOTS];
  private @Nullable String[] texts = new String[FIRST_SLOTS];
  private int size;
  private int textBytes;
  private boolean complete = true;

  /** Whether every true key is a member. */
  boolean isComplete() {
    return complete;
  }

  /** Returns whether the flag may have changed. */
  boolean set(int flag, long number, @Nullable String text, boolean value) {
    int slot = slotOf(flag + 1, number, text);
    if (flags[slot] != 0) {
      if (!value) {
        remove(slot);
      }
      return !value;
    }
    if (value) {
      add(slot, flag + 1, number, text);
    }
    return value || !complete;
  }

  void forEach(Visitor visitor) {
    for (int slot = 0; slot < flags.length; slot++) {
      if (flags[slot] != 0) {
        visitor.visit(flags[slot] - 1, numbers[slot], texts[slot]);
      }
    }
  }

  private void add(int slot, int tag, long number, @Nullable String text) {
    if (size == MAX_KEYS || textBytes + cost(text) > MAX_TEXT_BYTES) {
      complete = false;
      return;
    }
    put(slot, tag, number, text);
    textBytes += cost(text);
    if (++size > flags.length / 8 && flags.length < 2 * MAX_KEYS) {
      grow();
    }
  }

  /** Closes the hole by moving back the members that probed past it. */
  private void remove(int slot) {
    size--;
    textBytes -= cost(texts[slot]);
    int mask = flags.length - 1;
    int hole = slot;
    for (int next = (slot + 1) & mask; flags[next] != 0; next = (next + 1) & mask) {
      if (((next - home(flags[next], numbers[next])) & mask) >= ((next - hole) & mask)) {
        put(hole, flags[next], numbers[next], texts[next]);
        hole = next;
      }
    }
    put(hole, 0, 0, null);
  }

  private void put(int slot, int tag, long number, @Nullable String text) {
    flags[slot] = tag;
    numbers[slot] = number;
    texts[slot] = text;
  }

  private int slotOf(int tag, long number, @Nullable String text) {
    int mask = flags.length - 1;
    int slot = home(tag, number);
    while (flags[slot] != 0
        && !(flags[slot] == tag && numbers[slot] == number && Objects.equals(texts[slot], text))) {
      slot = (slot + 1) & mask;
    }
    return slot;
  }

  private void grow() {
    int[] oldFlags = flags;
    long[] oldNumbers = numbers;
    @Nullable String[] oldTexts = texts;
    flags = new int[2 * oldFlags.length];
    numbers = new long[flags.length];
    texts = new String[flags.length];
    for (int old = 0; old < oldFlags.length; old++) {
      if (oldFlags[old] != 0) {
        int slot = slotOf(oldFlags[old], oldNumbers[old], oldTexts[old]);
        put(slot, oldFlags[old], oldNumbers[old], oldTexts[old]);
      }
    }
  }

  private int home(int tag, long number) {
    return (int)
        (((number + ((long) tag << 40)) * Hash.GOLDEN_RATIO)
            >>> Long.numberOfLeadingZeros(flags.length - 1));
  }

  private static int cost(@Nullable String text) {
    return text == null ? 0 : STRING_OVERHEAD_BYTES + 2 * text.length();
  }
}
