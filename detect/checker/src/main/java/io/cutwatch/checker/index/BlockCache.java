package io.cutwatch.checker.index;

import java.util.ArrayDeque;
import org.agrona.collections.Long2ObjectHashMap;
import org.jspecify.annotations.Nullable;

/** The finished blocks that are in memory. One that was read again gets a second chance. */
final class BlockCache {
  private static final int NUMBER_BITS = 40;

  private record Entry(long key, Block block) {}

  private final Long2ObjectHashMap<Block> blocks = new Long2ObjectHashMap<>();
  private final ArrayDeque<Entry> oldestFirst = new ArrayDeque<>();
  private long bytesLeft;
  private long[] spare = Block.NO_WORDS;

  BlockCache(long bytes) {
    bytesLeft = bytes;
  }

  @Nullable Block get(int timeline, long number) {
    Block block = blocks.get(key(timeline, number));
    if (block != null) {
      block.used = true;
    }
    return block;
  }

  void add(int timeline, Block block) {
    bytesLeft -= block.bytes();
    while (bytesLeft < 0 && !oldestFirst.isEmpty()) {
      Entry oldest = oldestFirst.remove();
      if (oldest.block.used) {
        oldest.block.used = false;
        oldestFirst.add(oldest);
      } else {
        blocks.remove(oldest.key);
        bytesLeft += oldest.block.bytes();
        spare = oldest.block.evict();
      }
    }
    Entry entry = new Entry(key(timeline, block.number), block);
    blocks.put(entry.key, block);
    oldestFirst.add(entry);
  }

  /** An array for a new block. Reusing the last one evicted keeps the collector out of it. */
  long[] takeWords() {
    long[] words = spare.length == Block.WORDS ? spare : new long[Block.WORDS];
    spare = Block.NO_WORDS;
    return words;
  }

  private static long key(int timeline, long number) {
    return (long) timeline << NUMBER_BITS | number;
  }
}
