package io.cutwatch.checker.base;

import java.util.HashMap;
import java.util.Map;
import java.util.function.ObjLongConsumer;

/**
 * One table of counts in a base of format 1. The next base moves it into a {@link CountLayer}.
 *
 * <pre>
 * table:   where each bucket starts, and where the last ends (4 bytes each); the buckets
 * bucket:  (text, signed count)...
 * </pre>
 */
record FormatOneTable(long base, long at, int buckets) {
  private static final int BUCKETS_AT_ONCE = 1024;

  /** The language fixes the hash of a string, so it could be stored. */
  long get(BaseBytes bytes, String key) {
    int bucket = Math.floorMod(key.hashCode(), buckets);
    Map<String, Long> counts = new HashMap<>();
    read(bytes, bucket, bucket + 1, counts::put);
    return counts.getOrDefault(key, 0L);
  }

  void forEach(BaseBytes bytes, ObjLongConsumer<String> action) {
    for (int bucket = 0; bucket < buckets; bucket += BUCKETS_AT_ONCE) {
      read(bytes, bucket, Math.min(buckets, bucket + BUCKETS_AT_ONCE), action);
    }
  }

  private void read(BaseBytes bytes, int fromBucket, int toBucket, ObjLongConsumer<String> action) {
    int from = startOf(bytes, fromBucket);
    var in = new Unpacking(bytes.read(base, at + from, startOf(bytes, toBucket) - from));
    while (in.hasMore()) {
      action.accept(in.text(), in.signed());
    }
  }

  private int startOf(BaseBytes bytes, int bucket) {
    byte[] word = bytes.read(base, at + (long) Integer.BYTES * bucket, Integer.BYTES);
    return (int) new Unpacking(word).fixed(Integer.BYTES);
  }
}
