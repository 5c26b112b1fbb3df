package io.cutwatch.checker.base;

import java.util.Arrays;
import java.util.function.Consumer;

/** Changes of counts that have yet to be sorted into a {@link CountLayer}. Up to about 25 MB. */
final class CountBuffer {
  private static final int INDEX_BITS = Long.SIZE - 1 - CountKey.HASH_BITS;
  private static final int LOADED_AHEAD = 64;
  private static final int MAX_ENTRIES = 1 << 19;
  private static final int MAX_KEY_BYTES = 1 << 23;

  /** By some bits of a hash, one more than the latest entry with them: hot keys take one entry. */
  private final int[] latest = new int[1 << 15];

  private byte[] keys = new byte[2 * CountKey.MAX_BYTES];
  private int[] starts = new int[2];
  private long[] counts = new long[2];

  /** Hash and index, in one word that sorts by the hash. */
  private long[] order = new long[2];

  @SuppressWarnings("UnusedVariable") // Written so that the compiler keeps the loads.
  private long loaded;

  private int size;
  private int firstOfHistory;
  private long latestHistory;
  private long firstHistory = Long.MAX_VALUE;
  private long lastHistory = Long.MIN_VALUE;

  void add(long history, long table, byte[] binding, long more) {
    makeRoom();
    addWritten(history, CountKey.write(table, binding, keys, starts[size]), more);
  }

  void addOne(long history, long table, long key) {
    makeRoom();
    addWritten(history, CountKey.write(table, key, keys, starts[size]), 1);
  }

  /** The entry's key has been written up to this index. */
  private void addWritten(long history, int to, long more) {
    firstOfHistory = history == latestHistory ? firstOfHistory : size;
    latestHistory = history;
    int from = starts[size];
    long hash = CountKey.hash(keys, from, to);
    int slot = (int) hash & (latest.length - 1);
    int same = latest[slot] - 1;
    // An entry of an earlier history is of another table, and would only be a cache miss.
    if (same >= firstOfHistory
        && order[same] >>> INDEX_BITS == hash
        && Arrays.equals(keys, starts[same], starts[same + 1], keys, from, to)) {
      counts[same] += more;
      return;
    }
    order[size] = hash << INDEX_BITS | size;
    counts[size++] = more;
    starts[size] = to;
    latest[slot] = size;
    firstHistory = Math.min(firstHistory, history);
    lastHistory = Math.max(lastHistory, history);
  }

  private void makeRoom() {
    if (size + 1 == starts.length) {
      starts = Arrays.copyOf(starts, 2 * starts.length);
      counts = Arrays.copyOf(counts, starts.length);
      order = Arrays.copyOf(order, starts.length);
    }
    if (starts[size] + CountKey.MAX_BYTES > keys.length) {
      keys = Arrays.copyOf(keys, 2 * keys.length);
    }
  }

  boolean isFull() {
    return size == MAX_ENTRIES - 1 || starts[size] + CountKey.MAX_BYTES > MAX_KEY_BYTES;
  }

  /** Writes it out, once, as a layer that starts at this offset of the new base. */
  CountLayer writeLayer(long at, Consumer<byte[]> sink) {
    Arrays.sort(order, 0, size);
    var writer = new CountLayer.Writer(sink);
    for (int i = 0; i < size; i++) {
      if (i % LOADED_AHEAD == 0) {
        loadAhead(i, Math.min(size, i + LOADED_AHEAD));
      }
      int index = indexAt(i);
      writer.add(keys, starts[index], starts[index + 1], counts[index]);
    }
    return new CountLayer(CountLayer.OWN_BASE, at, writer.finish(), firstHistory, lastHistory);
  }

  private int indexAt(int rank) {
    return (int) order[rank] & ((1 << INDEX_BITS) - 1);
  }

  /** The entries lie scattered, and in a short loop their cache misses overlap. */
  private void loadAhead(int from, int to) {
    long sum = 0;
    for (int rank = from; rank < to; rank++) {
      sum += counts[indexAt(rank)] + keys[starts[indexAt(rank)]];
    }
    loaded = sum;
  }
}
