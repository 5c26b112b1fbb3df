package io.cutwatch.checker.match.gauges;

import static io.cutwatch.checker.scratch.Scratch.NULL;

import io.cutwatch.checker.derived.Sought;
import io.cutwatch.checker.index.Effort;
import io.cutwatch.checker.match.elimination.Shard;
import io.cutwatch.checker.scratch.FreeLists;
import io.cutwatch.checker.scratch.Loader;
import io.cutwatch.checker.scratch.Prefetch;
import io.cutwatch.checker.scratch.Saver;
import io.cutwatch.checker.scratch.Scratch;
import java.util.function.LongConsumer;
import java.util.function.LongPredicate;
import java.util.stream.LongStream;

/**
 * Lists of timed values in scratch, which grow at one end, are freed at the other, and find the
 * last entry with a sought value in logarithmic time. An entry with no value ends the one before
 * it.
 *
 * <p>Entries lie in blocks. A ring has a node for each block. As in a Fenwick tree, that of the
 * n-th has the range of the last {@code lowestOneBit(n)} blocks, once it is full.
 *
 * <pre>
 * header:  count, first entry kept, last block, ring, the ring's capacity, range of all values
 * node:    block, range
 * entry:   2 * time, plus 1 if it has a value; value
 * </pre>
 */
class ValueLists {
  static final long NONE = -1;

  private static final int COUNT = KeyedRecords.OWN;
  private static final int FIRST = COUNT + 1;
  private static final int LAST_BLOCK = COUNT + 2;
  private static final int RING = COUNT + 3;
  private static final int CAPACITY = COUNT + 4;
  private static final int RANGE = COUNT + 5;
  static final int HEADER_END = RANGE + Ranges.WORDS;

  private static final int SHIFT = 4;
  private static final int ENTRIES = 1 << SHIFT;
  private static final int BLOCK_WORDS = 2 * ENTRIES;
  private static final int NODE_WORDS = 1 + Ranges.WORDS;

  private final Scratch scratch;
  private final Effort effort;
  private final Ranges ranges;
  private final FreeLists space;
  private final Prefetch blocks;

  ValueLists(Shard shard) {
    scratch = shard.scratch();
    effort = shard.effort();
    ranges = new Ranges(scratch);
    blocks = new Prefetch(scratch);
    space = new FreeLists(scratch, Scratch.Arena.TRACKS);
  }

  /** Loads the headers of these lists, and their last blocks. */
  final void prefetchLatest(Prefetch lists) {
    lists.load(HEADER_END);
    blocks.clear();
    for (int i = 0; i < lists.size(); i++) {
      blocks.add(lists.address(i));
    }
    blocks.follow(LAST_BLOCK);
    blocks.load(BLOCK_WORDS);
  }

  /** Freed entries count. */
  final long count(long list) {
    return scratch.get(list + COUNT);
  }

  final long first(long list) {
    return scratch.get(list + FIRST);
  }

  final long time(long list, long index) {
    return scratch.get(entry(list, index)) >>> 1;
  }

  final boolean hasValue(long list, long index) {
    return (scratch.get(entry(list, index)) & 1) != 0;
  }

  final long value(long list, long index) {
    return scratch.get(entry(list, index) + 1);
  }

  private long entry(long list, long index) {
    long block = index >> SHIFT;
    boolean inLast = block == (count(list) - 1) >> SHIFT;
    return scratch.get(inLast ? list + LAST_BLOCK : node(list, block)) + 2 * (index % ENTRIES);
  }

  private long node(long list, long block) {
    return scratch.get(list + RING) + NODE_WORDS * (block & (scratch.get(list + CAPACITY) - 1));
  }

  final void append(long list, long time, boolean hasValue, long value) {
    long index = count(list);
    if (index == 0) {
      ranges.clear(list + RANGE);
    }
    if (index % ENTRIES == 0) {
      addBlock(list, index >> SHIFT);
    }
    long entry = scratch.get(list + LAST_BLOCK) + 2 * (index % ENTRIES);
    scratch.set(list + COUNT, index + 1);
    scratch.set(entry, 2 * time + (hasValue ? 1 : 0));
    scratch.set(entry + 1, value);
    if (hasValue) {
      ranges.widen(list + RANGE, value, value);
    }
    if ((index + 1) % ENTRIES == 0) {
      summarise(list, index >> SHIFT);
    }
  }

  private void addBlock(long list, long block) {
    long capacity = scratch.get(list + CAPACITY);
    long first = first(list) >> SHIFT;
    if (block - first == capacity) {
      long larger = Math.max(1, 2 * capacity);
      long ring = space.allocate(NODE_WORDS * larger);
      for (long each = first; each < block; each++) {
        for (int word = 0; word < NODE_WORDS; word++) {
          scratch.set(
              ring + NODE_WORDS * (each & (larger - 1)) + word,
              scratch.get(node(list, each) + word));
        }
      }
      freeRing(list);
      scratch.set(list + RING, ring);
      scratch.set(list + CAPACITY, larger);
    }
    scratch.set(list + LAST_BLOCK, space.allocate(BLOCK_WORDS));
    scratch.set(node(list, block), scratch.get(list + LAST_BLOCK));
  }

  private void freeRing(long list) {
    if (scratch.get(list + RING) != NULL) {
      space.free(scratch.get(list + RING), NODE_WORDS * scratch.get(list + CAPACITY));
    }
  }

  private void summarise(long list, long block) {
    long range = node(list, block) + 1;
    long end = (block + 1) << SHIFT;
    ranges.clear(range);
    includeEntries(list, end - ENTRIES, end, range);
    include(list, Math.max(first(list), end - Long.lowestOneBit(end)), end - ENTRIES, range);
  }

  /** Widens a range by the values from one entry until before another. */
  final void include(long list, long from, long until, long range) {
    for (long end = until; end > from; ) {
      long start = Math.max(first(list), end - Long.lowestOneBit(end));
      if (end % ENTRIES == 0 && start >= from) {
        ranges.include(range, node(list, (end - 1) >> SHIFT) + 1);
      } else {
        start = Math.max(from, (end - 1) & -ENTRIES);
        includeEntries(list, start, end, range);
      }
      end = start;
    }
  }

  private void includeEntries(long list, long from, long until, long range) {
    long start = entry(list, from);
    for (long entry = start; entry < start + 2 * (until - from); entry += 2) {
      if ((scratch.get(entry) & 1) != 0) {
        long value = scratch.get(entry + 1);
        ranges.widen(range, value, value);
      }
    }
  }

  /** The last entry with a sought value, from one until before another; or NONE. */
  final long last(long list, long from, long until, Sought sought) {
    for (long end = ranges.hasAny(list + RANGE, sought) ? until : from; end > from; ) {
      effort.spend(1);
      if (end % ENTRIES == 0 && !ranges.hasAny(node(list, (end - 1) >> SHIFT) + 1, sought)) {
        end -= Long.lowestOneBit(end);
        continue;
      }
      long start = Math.max(from, (end - 1) & -ENTRIES);
      for (long entry = entry(list, end - 1); end > start; end--, entry -= 2) {
        if (sought.has(scratch.get(entry + 1)) && (scratch.get(entry) & 1) != 0) {
          return end - 1;
        }
      }
    }
    return NONE;
  }

  /** The first entry with a sought value, from this one on; or NONE. */
  final long next(long list, long from, Sought sought) {
    long found = NONE;
    long start = from;
    for (long stride = 1; found == NONE && start < count(list); stride *= 2) {
      found = last(list, start, Math.min(count(list), start + stride), sought);
      start += found == NONE ? stride : 0;
    }
    while (found > start) {
      long middle = (start + found + 1) >>> 1;
      long earlier = last(list, start, middle, sought);
      found = earlier == NONE ? found : earlier;
      start = earlier == NONE ? middle : start;
    }
    return found;
  }

  /**
   * How many entries, freed ones included, have times that pass a test which no later one passes
   * once it has failed.
   */
  final long countWhile(long list, LongPredicate test) {
    long failing = count(list);
    long passing = first(list) - 1;
    for (long stride = 1; passing + 1 < failing; stride = Math.min(2 * stride, failing)) {
      long tried = Math.max(failing - stride, (passing + failing) >> 1);
      if (test.test(time(list, tried))) {
        passing = tried;
      } else {
        failing = tried;
      }
    }
    return failing;
  }

  /** The entry that stands just after this time. */
  final long indexAt(long list, long time) {
    return countWhile(list, each -> each <= time) - 1;
  }

  /** Frees the blocks that have no entry from this one on, and first tells of their entries. */
  final void freeBefore(long list, long index, LongConsumer freed) {
    long count = count(list);
    for (long first = first(list);
        first < count && Math.min(count, first + ENTRIES) <= index;
        first += ENTRIES) {
      LongStream.range(first, Math.min(count, first + ENTRIES)).forEach(freed);
      space.free(scratch.get(node(list, first >> SHIFT)), BLOCK_WORDS);
      scratch.set(list + FIRST, first + ENTRIES);
    }
    if (index == count) {
      freeRing(list);
    }
  }

  void save(Saver out) {
    space.save(out);
  }

  void load(Loader in) {
    space.load(in);
  }
}
