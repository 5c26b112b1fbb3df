package io.cutwatch.checker.index;

import java.util.Arrays;
import java.util.function.LongPredicate;
import org.agrona.collections.Long2LongHashMap;
import org.agrona.collections.LongArrayList;

/** Numbers a run's histories from 0, in the order in which they are first named. */
final class HistoryNumbers {
  static final int NONE = -1;

  private static final int GUESSES_PER_HISTORY = 4;

  /** Tasks read these with no lock, so they change only in {@link #settle}. */
  private final Long2LongHashMap settled = new Long2LongHashMap(NONE);

  private long[] histories = new long[1];

  private final Long2LongHashMap fresh = new Long2LongHashMap(NONE);
  private final LongArrayList freshHistories = new LongArrayList();

  /** By a history's hash, the number that was last found. */
  private int[] guesses = new int[1];

  private final LongPredicate isForgotten;
  private boolean refused;
  private boolean overflowed;

  HistoryNumbers(LongPredicate isForgotten) {
    this.isForgotten = isForgotten;
  }

  /** Whether some history had been refused a number by the last {@link #settle}. */
  boolean hasOverflowed() {
    return overflowed;
  }

  /** Its settled number, or {@link #NONE}. */
  int find(long history) {
    return (int) settled.get(history);
  }

  /**
   * Gives it a number if it has none, or returns {@link #NONE} if none is left or it is forgotten.
   * Tasks may call this at once.
   */
  int of(long history) {
    int number = find(history);
    return number != NONE || isForgotten.test(history) ? number : ofFresh(history);
  }

  private synchronized int ofFresh(long history) {
    if (!fresh.containsKey(history)) {
      int number = settled.size() + fresh.size();
      if (number == PackedPoint.MAX_TIMELINES) {
        refused = true;
        return NONE;
      }
      fresh.put(history, number);
      freshHistories.addLong(history);
    }
    return (int) fresh.get(history);
  }

  /**
   * As {@link #of}, for one thread. A guess takes no branch, so the guesses' cache misses overlap.
   */
  int[] ofEach(long[] wanted, int count) {
    int[] numbers = new int[count];
    for (int i = 0; i < count; i++) {
      numbers[i] = guesses[slotOf(wanted[i])];
    }
    for (int i = 0; i < count; i++) {
      if (histories[numbers[i]] != wanted[i] || settled.isEmpty()) {
        numbers[i] = of(wanted[i]);
        guesses[slotOf(wanted[i])] = numbers[i] < settled.size() ? Math.max(0, numbers[i]) : 0;
      }
    }
    return numbers;
  }

  private int slotOf(long history) {
    return (int) Hashes.mix(history) & (guesses.length - 1);
  }

  /** Returns how many histories there are. Call it while no task runs. */
  int settle() {
    overflowed = refused;
    if (!fresh.isEmpty()) {
      freshHistories.forEachOrderedLong(this::settle);
      freshHistories.clear();
      fresh.clear();
      fresh.compact();
    }
    return settled.size();
  }

  private void settle(long history) {
    if (settled.size() == histories.length) {
      histories = Arrays.copyOf(histories, 2 * histories.length);
      guesses = new int[GUESSES_PER_HISTORY * histories.length];
    }
    histories[settled.size()] = history;
    settled.put(history, settled.size());
  }

  /** For a settled number. */
  long history(int number) {
    return histories[number];
  }
}
