package io.cutwatch.checker.match;

import io.cutwatch.checker.base.Base;
import java.util.Arrays;
import java.util.List;
import org.agrona.collections.Int2IntHashMap;
import org.jspecify.annotations.Nullable;

/**
 * The changes that a share has taken from the index's logs, and has yet to match: first the ready
 * ones, then the others, each in the {@link EventOrder}. The buffer keeps nothing for each process,
 * since thousands of such places would each be a cache miss.
 */
final class PendingChanges {
  private static final int NONE = -1;

  private final EventOrder order;
  private final RadixSort sort = new RadixSort();
  private long[] keys = {};

  /** A new array each time: a store into an old one would give the collector a card to scan. */
  private Change[] changes = {};

  private int next;
  private int readyEnd;

  // The changes of each timeline as a linked list, made only when somebody asks.
  private @Nullable Int2IntHashMap firstByTimeline;
  private int[] nextOfTimeline = {};

  PendingChanges(EventOrder order) {
    this.order = order;
  }

  /** Adds these changes, and looks again at which are ready. */
  void arrange(List<Change> added) {
    int held = size();
    int count = held + added.size();
    Change[] all = Arrays.copyOfRange(changes, next, next + count);
    for (int i = held; i < count; i++) {
      all[i] = added.get(i - held);
    }
    sort(all);

    changes = new Change[count];
    Change[] early = new Change[count];
    int ready = 0;
    for (int i = 0; i < count; i++) {
      Change change = all[sort.indexAt(i)];
      if (order.isReady(change.timeline(), change.time())) {
        changes[ready++] = change;
      } else {
        early[i - ready] = change;
      }
    }
    System.arraycopy(early, 0, changes, ready, count - ready);
    next = 0;
    readyEnd = ready;
    firstByTimeline = null;
  }

  private void sort(Change[] all) {
    if (keys.length < all.length) {
      keys = new long[all.length + all.length / 2];
    }
    sort.reset(all.length);
    for (int i = 0; i < all.length; i++) {
      keys[i] = all[i].time();
    }
    sort.sortBy(keys);
    // Second, so that the changes of one process in one microsecond keep their order.
    if (order.byWall()) {
      for (int i = 0; i < all.length; i++) {
        keys[i] = all[i].wall();
      }
      sort.sortBy(keys);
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

  boolean hasPassed(Base base) {
    return Arrays.stream(changes, next, changes.length).noneMatch(change -> change.isIn(base));
  }

  long firstRank() {
    return order.rank(changes[next].time(), changes[next].wall());
  }

  Change take() {
    return changes[next++];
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
    var firsts = new Int2IntHashMap(2 * size(), 0.65f, NONE);
    nextOfTimeline = new int[changes.length];
    for (int i = changes.length - 1; i >= next; i--) {
      nextOfTimeline[i] = firsts.put(changes[i].timeline(), i);
    }
    firstByTimeline = firsts;
    return firsts;
  }
}
