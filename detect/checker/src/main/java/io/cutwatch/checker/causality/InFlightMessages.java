package io.cutwatch.checker.causality;

import java.util.Arrays;
import org.agrona.collections.IntArrayList;

/** Numbered messages whose receive a sweep has passed, but not yet their send, each with bits. */
final class InFlightMessages {
  private final int stride;
  private final IntArrayList free = new IntArrayList();

  /** For each: the sender's timeline, then the bits. */
  private long[] slots = {};

  private int used;

  InFlightMessages(int words) {
    stride = 1 + words;
  }

  int size() {
    return used - free.size();
  }

  int add(int sender, long[] bits) {
    int message = free.isEmpty() ? used++ : free.popInt();
    if (used * stride > slots.length) {
      slots = Arrays.copyOf(slots, 2 * used * stride);
    }
    slots[message * stride] = sender;
    System.arraycopy(bits, 0, slots, message * stride + 1, stride - 1);
    return message;
  }

  /** Copies out its bits, and returns its sender. */
  int remove(int message, long[] bits) {
    free.pushInt(message);
    System.arraycopy(slots, message * stride + 1, bits, 0, stride - 1);
    return (int) slots[message * stride];
  }
}
