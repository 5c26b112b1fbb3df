package io.cutwatch.checker.causality;

import java.util.Arrays;
import java.util.BitSet;
import org.agrona.collections.IntArrayList;

/**
 * Items, each with a word, by a key, the highest key first, for a sweep that only goes back: no key
 * may be above the last one taken. Near keys have a bucket each, so that only far ones cost a heap.
 * A bucket is a stack of chunks, and is taken a chunk at a time.
 */
final class BackwardQueue {
  /** The most items that are taken at once. */
  static final int CHUNK = 32;

  private static final int BUCKETS = 8192;
  private static final int FIRST_CHUNKS = 256;

  private final ScanQueue far = new ScanQueue();
  private final BitSet occupied = new BitSet(BUCKETS);

  /** By bucket, the place after its last item, or 0. */
  private final int[] ends = new int[BUCKETS];

  /** By chunk, the end of the one below it. */
  private int[] below = new int[FIRST_CHUNKS];

  private int[] items = new int[FIRST_CHUNKS * CHUNK];
  private long[] words = new long[FIRST_CHUNKS * CHUNK];
  private final IntArrayList freeChunks = new IntArrayList();
  private int chunks;

  /** The key of bucket 0. */
  private long lowest = Long.MAX_VALUE;

  /** The key must be above 0. */
  void add(long key, int item, long word) {
    if (key < lowest) {
      far.add(item, word, key);
      return;
    }
    int bucket = (int) (key - lowest);
    int place = ends[bucket];
    if ((place & (CHUNK - 1)) == 0) {
      place = pushChunk(bucket);
    }
    items[place] = item;
    words[place] = word;
    ends[bucket] = place + 1;
  }

  private int pushChunk(int bucket) {
    int chunk = freeChunks.isEmpty() ? chunks++ : freeChunks.popInt();
    if (chunk == below.length) {
      below = Arrays.copyOf(below, 2 * chunk);
      items = Arrays.copyOf(items, 2 * chunk * CHUNK);
      words = Arrays.copyOf(words, 2 * chunk * CHUNK);
    }
    below[chunk] = ends[bucket];
    occupied.set(bucket);
    return chunk * CHUNK;
  }

  /** How many items it has room for, which is at least as many as it has. */
  int size() {
    return (chunks - freeChunks.size()) * CHUNK + far.size();
  }

  /** Moves on to the highest key, and returns it; 0 if the queue is empty. */
  long topKey() {
    if (occupied.isEmpty()) {
      if (far.size() == 0) {
        return 0;
      }
      lowest = Math.max(1, far.topNewest() - BUCKETS + 1);
      for (; far.topNewest() >= lowest; far.removeTop()) {
        add(far.topNewest(), far.topTimeline(), far.topAfter());
      }
    }
    return lowest + occupied.length() - 1;
  }

  /** Takes some items of the {@link #topKey}, and returns how many. */
  int removeTop(int[] takenItems, long[] takenWords) {
    int bucket = occupied.length() - 1;
    int chunk = (ends[bucket] - 1) / CHUNK;
    int count = ends[bucket] - chunk * CHUNK;
    System.arraycopy(items, chunk * CHUNK, takenItems, 0, count);
    System.arraycopy(words, chunk * CHUNK, takenWords, 0, count);
    freeChunks.pushInt(chunk);
    ends[bucket] = below[chunk];
    occupied.set(bucket, ends[bucket] != 0);
    return count;
  }
}
