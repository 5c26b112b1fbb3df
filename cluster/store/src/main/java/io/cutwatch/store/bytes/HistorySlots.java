package io.cutwatch.store.bytes;

import java.util.Arrays;
import org.agrona.collections.Long2LongHashMap;

/**
 * Numbers histories from 0, in the order in which they are first met. The pages of a stream name
 * mostly the same histories in the same order, so it first tries the one that came next last time.
 */
public final class HistorySlots {
  private static final long NO_HISTORY = -1;

  private final Long2LongHashMap byHistory = new Long2LongHashMap(-1);
  private long[] histories = {NO_HISTORY};
  private int[] successors = {0};
  private int size;
  private int last;
  private long searches;

  /** Finds or makes a history's slot. */
  public int slotOf(long history) {
    int slot = follow(history);
    return slot < 0 ? add(history) : slot;
  }

  /** As {@link #find}, but quick if histories are asked for in the same order as before. */
  int follow(long history) {
    if (histories[last] == history) {
      return last;
    }
    int slot = successors[last];
    if (histories[slot] != history) {
      searches++;
      slot = find(history);
      if (slot < 0) {
        return slot;
      }
      successors[last] = slot;
    }
    last = slot;
    return slot;
  }

  private int add(long history) {
    int slot = size++;
    if (slot == histories.length) {
      histories = Arrays.copyOf(histories, 2 * slot);
      successors = Arrays.copyOf(successors, 2 * slot);
    }
    histories[slot] = history;
    byHistory.put(history, slot);
    successors[last] = slot;
    last = slot;
    return slot;
  }

  /** Negative if the history has no slot. It changes nothing, so readers may share it. */
  public int find(long history) {
    return (int) byHistory.get(history);
  }

  long historyAt(int slot) {
    return histories[slot];
  }

  long[] sortedHistories() {
    long[] sorted = Arrays.copyOf(histories, size);
    Arrays.sort(sorted);
    return sorted;
  }

  /** How often it has guessed wrong. */
  long searches() {
    return searches;
  }
}
