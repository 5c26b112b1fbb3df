package io.cutwatch.checker.match.changes;

import java.util.Arrays;

/** Numbers, the one with the least rank on top. It compares without leaving its own arrays. */
final class RankHeap {
  private long[] ranks = new long[16];
  private int[] numbers = new int[16];
  private int size;

  boolean isEmpty() {
    return size == 0;
  }

  int top() {
    return numbers[0];
  }

  long topRank() {
    return ranks[0];
  }

  /** In no order. */
  int[] removeAll() {
    int[] all = Arrays.copyOf(numbers, size);
    size = 0;
    return all;
  }

  void add(int number, long rank) {
    if (size == ranks.length) {
      ranks = Arrays.copyOf(ranks, 2 * size);
      numbers = Arrays.copyOf(numbers, 2 * size);
    }
    raise(size++, number, rank);
  }

  int removeTop() {
    int top = numbers[0];
    int last = --size;
    int at = 0;
    // The hole goes all the way down, by arithmetic: which child is less cannot be predicted.
    for (int child = 1; child < last; child = 2 * at + 1) {
      child += (int) ((ranks[child + 1] - ranks[child]) >>> (Long.SIZE - 1));
      ranks[at] = ranks[child];
      numbers[at] = numbers[child];
      at = child;
    }
    if (at < last) {
      raise(at, numbers[last], ranks[last]);
    }
    return top;
  }

  private void raise(int hole, int number, long rank) {
    int at = hole;
    for (; at > 0 && ranks[(at - 1) >> 1] > rank; at = (at - 1) >> 1) {
      ranks[at] = ranks[(at - 1) >> 1];
      numbers[at] = numbers[(at - 1) >> 1];
    }
    ranks[at] = rank;
    numbers[at] = number;
  }
}
