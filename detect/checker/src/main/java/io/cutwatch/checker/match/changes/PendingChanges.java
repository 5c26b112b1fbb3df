package io.cutwatch.checker.match.changes;

import io.cutwatch.checker.base.Base;
import io.cutwatch.checker.index.HeapAllowance;
import io.cutwatch.checker.index.RadixSort;
import java.util.Arrays;
import org.agrona.collections.Int2IntHashMap;
import org.jspecify.annotations.Nullable;

/**
 * The changes that a share has taken from the index's logs, and has yet to match: first the ready
 * ones, in the {@link EventOrder}, then the others. The buffer keeps nothing for each process,
 * since thousands of such places would each be a cache miss.
 */
final class PendingChanges {
  private static final int NONE = -1;

  /** A change with its key, but for the key's text, and its places in the arrays here. */
  private static final int CHANGE_BYTES = 160;

  private final EventOrder order;
  private final HeapAllowance.Lease heap;
  private long keyBytes;

  /** A new array each time: a store into an old one would give the collector a card to scan. */
  private Change[] changes = {};

  private int next;
  private int readyEnd;
  private boolean hasAnyOfAbsentees;

  // The changes of each timeline as a linked list, made only when somebody asks.
  private @Nullable Int2IntHashMap firstByTimeline;
  private int[] nextOfTimeline = {};

  PendingChanges(EventOrder order, HeapAllowance.Lease heap) {
    this.order = order;
    this.heap = heap;
  }

  /** Whether there is heap for so many more changes, whose keys have so many bytes of text. */
  boolean reserve(long count, long textBytes) {
    return heap.hold(CHANGE_BYTES * (changes.length + count) + keyBytes + textBytes);
  }

  /**
   * Adds these changes, and looks again at which are ready. With many hosts a change waits through
   * many steps for its causes, so it is sorted only once it is ready.
   */
  void arrange(Change[] added) {
    arrange(added, Long.MAX_VALUE);
  }

  /** Those after this time are not ready. Returns whether all the others are. */
  boolean arrange(Change[] added, long through) {
    int held = size();
    Change[] all = Arrays.copyOfRange(changes, next, next + held + added.length);
    System.arraycopy(added, 0, all, held, added.length);
    keyBytes = keyBytesOf(all, keyBytes == 0 ? held : 0);
    int ready = 0;
    boolean areAllReady = true;
    for (int i = 0; i < all.length; i++) {
      Change change = all[i];
      if (change.time() <= through && order.isReady(change.timeline(), change.time())) {
        all[i] = all[ready];
        all[ready++] = change;
      } else {
        areAllReady &= change.time() > through;
        hasAnyOfAbsentees |= order.doesWithout(change.timeline(), change.time());
      }
    }
    changes = all;
    next = 0;
    readyEnd = ready;
    sort(0, ready);
    firstByTimeline = null;
    reserve(0, 0);
    return areAllReady;
  }

  private static long keyBytesOf(Change[] all, int from) {
    long words = 0;
    for (int i = from; i < all.length; i++) {
      words += all[i].key().wordCount();
    }
    return Long.BYTES * words;
  }

  private void sort(int from, int to) {
    if (to - from < 2) {
      return;
    }
    Change[] unsorted = Arrays.copyOfRange(changes, from, to);
    long[] keys = new long[unsorted.length];
    var sort = new RadixSort();
    sort.reset(keys.length);
    for (int i = 0; i < keys.length; i++) {
      keys[i] = unsorted[i].time();
    }
    sort.sortBy(keys);
    // Second, so that the changes of one process in one microsecond keep their order.
    if (order.byWall()) {
      for (int i = 0; i < keys.length; i++) {
        keys[i] = unsorted[i].wall();
      }
      sort.sortBy(keys);
    }
    for (int i = 0; i < keys.length; i++) {
      changes[from + i] = unsorted[sort.indexAt(i)];
    }
  }

  int size() {
    return changes.length - next;
  }

  boolean hasReady() {
    return next < readyEnd;
  }

  boolean hasEarly() {
    return Math.max(next, readyEnd) < changes.length;
  }

  /** Those will never be ready, and so had best wait in their histories. */
  boolean hasAnyOfAbsentees() {
    return hasAnyOfAbsentees;
  }

  boolean hasPassed(Base base) {
    return Arrays.stream(changes, next, changes.length).noneMatch(change -> change.isIn(base));
  }

  long firstTime() {
    return changes[next].time();
  }

  long firstRank() {
    return order.rank(changes[next].time(), changes[next].wall(), changes[next].raises());
  }

  /** Takes up to so many ready changes. */
  Change[] draw(int most) {
    int count = Math.max(0, Math.min(most, readyEnd - next));
    Change[] drawn = Arrays.copyOfRange(changes, next, next + count);
    next += count;
    if (count > 0 && size() == 0) {
      clear();
    }
    return drawn;
  }

  Change take() {
    Change taken = changes[next++];
    if (size() == 0) {
      clear();
    }
    return taken;
  }

  void clear() {
    changes = new Change[0];
    next = 0;
    readyEnd = 0;
    keyBytes = 0;
    hasAnyOfAbsentees = false;
    firstByTimeline = null;
    nextOfTimeline = new int[0];
    heap.release();
  }

  /** The timeline's first change, or null if it has none here. */
  @Nullable Change firstOf(int timeline) {
    if (size() == 0) {
      return null;
    }
    Int2IntHashMap firsts = firstByTimeline == null ? linkByTimeline() : firstByTimeline;
    int first = firsts.get(timeline);
    while (first != NONE && first < next) {
      first = nextOfTimeline[first];
      if (first != NONE) {
        firsts.put(timeline, first);
      }
    }
    return first == NONE ? null : changes[first];
  }

  private Int2IntHashMap linkByTimeline() {
    sort(Math.max(next, readyEnd), changes.length);
    var firsts = new Int2IntHashMap(2 * size(), 0.65f, NONE);
    nextOfTimeline = new int[changes.length];
    for (int i = changes.length - 1; i >= next; i--) {
      nextOfTimeline[i] = firsts.put(changes[i].timeline(), i);
    }
    firstByTimeline = firsts;
    return firsts;
  }
}
