package io.cutwatch.checker.match;

import java.util.Arrays;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * The changes that all feeds of one share hold, as linked slots of one array. With a list in each
 * of thousands of feeds, every change would miss the cache and give the collector a card to scan.
 */
final class HeldChanges {
  static final int NONE = -1;

  private @Nullable Change[] changes = new Change[16];
  private int[] nexts = new int[changes.length];
  private int free = NONE;
  private int used;
  private int size;

  /** Returns its slot, which it links after {@code last} unless that is {@link #NONE}. */
  int add(int last, Change change) {
    int slot = free;
    if (slot != NONE) {
      free = nexts[slot];
    } else {
      slot = used++;
      if (slot == changes.length) {
        changes = Arrays.copyOf(changes, 2 * slot);
        nexts = Arrays.copyOf(nexts, 2 * slot);
      }
    }
    changes[slot] = change;
    nexts[slot] = NONE;
    if (last != NONE) {
      nexts[last] = slot;
    }
    size++;
    return slot;
  }

  Change get(int slot) {
    return Objects.requireNonNull(changes[slot]);
  }

  /** Frees the first slot of a list, and returns the next. */
  int remove(int slot) {
    int next = nexts[slot];
    changes[slot] = null;
    nexts[slot] = free;
    free = slot;
    size--;
    return next;
  }

  int size() {
    return size;
  }
}
