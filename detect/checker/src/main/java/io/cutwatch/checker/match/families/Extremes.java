package io.cutwatch.checker.match.families;

import static io.cutwatch.checker.scratch.Scratch.NULL;

import io.cutwatch.checker.index.Effort;
import io.cutwatch.checker.scratch.Allocator;
import io.cutwatch.checker.scratch.Scratch;
import io.cutwatch.checker.scratch.Scratch.Arena;

/**
 * Shows that no key of a family lies within limits on several parts, such as a greater token with a
 * lower version. Holders that never talk are read out of step, so their entries fail one limit and
 * the other by turns, and no stretch can be skipped. Sorted by one part, they fall into two.
 *
 * <p>It is a crit-bit tree over the first part. Only long searches build it, as they go.
 *
 * <pre>
 * in the family's row:  the root, how many entries it has taken in
 * node:                 two children; for each part, the least and the greatest number below
 * </pre>
 */
final class Extremes {
  /** Rules out a range of one part's numbers. */
  interface Limits {
    boolean exclude(int place, long least, long most);
  }

  private static final int ENTRIES_AT_ONCE = 64;
  private static final int RANGES = 2;

  private final Scratch scratch;
  private final Effort effort;
  private final Allocator space;
  private final Entries entries;
  private final int[] places;
  private final long[] numbers;

  /** {@code places} are those of the parts that have limits. */
  Extremes(Scratch scratch, Effort effort, Allocator space, Entries entries, int[] places) {
    this.scratch = scratch;
    this.effort = effort;
    this.space = space;
    this.entries = entries;
    this.places = places;
    numbers = new long[places.length];
  }

  /** They follow those of the {@link Entries}. With one limit, {@link Skips} do as well. */
  int headerWords() {
    return places.length > 1 ? 2 : 0;
  }

  /** Takes in some more of the family's entries, and returns whether it has all. */
  boolean catchUp(long family) {
    if (headerWords() == 0) {
      return false;
    }
    long root = family + entries.headerWords();
    long next = scratch.get(root + 1);
    for (long end = Math.min(entries.size(family), next + ENTRIES_AT_ONCE); next < end; next++) {
      long entry = entries.at(family, next);
      for (int i = 0; i < places.length; i++) {
        numbers[i] = entries.number(entry, places[i]);
      }
      insert(root);
    }
    scratch.set(root + 1, next);
    return next == entries.size(family);
  }

  private void insert(long root) {
    long link = root;
    for (long node = scratch.get(link); node != NULL; node = scratch.get(link)) {
      effort.spend(1);
      long least = scratch.get(node + RANGES);
      long bit = Long.highestOneBit(least ^ scratch.get(node + RANGES + 1));
      long differing = Long.highestOneBit(least ^ numbers[0]);
      if (Long.compareUnsigned(differing, bit) > 0) {
        long parent = newNode();
        for (int word = RANGES; word < RANGES + 2 * places.length; word++) {
          scratch.set(parent + word, scratch.get(node + word));
        }
        scratch.set(child(parent, least, differing), node);
        scratch.set(link, parent);
        node = parent;
        bit = differing;
      }
      widen(node);
      if (bit == 0) {
        return;
      }
      link = child(node, numbers[0], bit);
    }
    long leaf = newNode();
    for (int word = 0; word < 2 * places.length; word++) {
      scratch.set(leaf + RANGES + word, numbers[word / 2]);
    }
    scratch.set(link, leaf);
  }

  private long newNode() {
    return space.allocate(Arena.HOLDERS, RANGES + 2L * places.length);
  }

  private static long child(long node, long number, long bit) {
    return node + ((number & bit) == 0 ? 0 : 1);
  }

  private void widen(long node) {
    for (int i = 0; i < places.length; i++) {
      long range = node + RANGES + 2L * i;
      scratch.set(range, Math.min(scratch.get(range), numbers[i]));
      scratch.set(range + 1, Math.max(scratch.get(range + 1), numbers[i]));
    }
  }

  /** Once it has caught up: false only if the limits exclude every entry. */
  boolean mayHaveAny(long family, Limits limits) {
    return mayHaveAnyBelow(scratch.get(family + entries.headerWords()), limits);
  }

  private boolean mayHaveAnyBelow(long node, Limits limits) {
    effort.spend(1);
    for (int i = 0; i < places.length; i++) {
      long range = node + RANGES + 2L * i;
      if (limits.exclude(places[i], scratch.get(range), scratch.get(range + 1))) {
        return false;
      }
    }
    return scratch.get(node) == NULL
        || mayHaveAnyBelow(scratch.get(node + 1), limits)
        || mayHaveAnyBelow(scratch.get(node), limits);
  }
}
