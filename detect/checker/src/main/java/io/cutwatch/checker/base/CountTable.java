package io.cutwatch.checker.base;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;

/**
 * A map from texts to counts among a base's bytes. There may be millions of keys, so a lookup reads
 * only one bucket.
 *
 * <pre>
 * table:   where each bucket starts, and where the last ends (4 bytes each); the buckets
 * bucket:  (text, signed count)...
 * </pre>
 */
record CountTable(long at, int buckets) {
  private static final int KEYS_PER_BUCKET = 32;

  /** Adds a table to bytes that will start at this offset of the base. */
  static CountTable write(Map<String, Long> counts, Packing out, long offset) {
    var table = new CountTable(offset + out.size(), 1 + counts.size() / KEYS_PER_BUCKET);
    List<Packing> contents = Stream.generate(Packing::new).limit(table.buckets).toList();
    counts.forEach((key, count) -> contents.get(table.bucketOf(key)).text(key).signed(count));
    int start = Integer.BYTES * (table.buckets + 1);
    for (Packing bucket : contents) {
      out.fixed(start, Integer.BYTES);
      start = Math.addExact(start, bucket.size());
    }
    out.fixed(start, Integer.BYTES);
    contents.forEach(bucket -> out.writeBytes(bucket.toByteArray()));
    return table;
  }

  long get(BaseBytes bytes, String key) {
    return read(bytes, bucketOf(key), bucketOf(key) + 1).getOrDefault(key, 0L);
  }

  Map<String, Long> all(BaseBytes bytes) {
    return read(bytes, 0, buckets);
  }

  private Map<String, Long> read(BaseBytes bytes, int fromBucket, int toBucket) {
    int from = startOf(bytes, fromBucket);
    var in = new Unpacking(bytes.read(at + from, startOf(bytes, toBucket) - from));
    Map<String, Long> counts = new HashMap<>();
    while (in.hasMore()) {
      counts.put(in.text(), in.signed());
    }
    return counts;
  }

  private int startOf(BaseBytes bytes, int bucket) {
    byte[] word = bytes.read(at + (long) Integer.BYTES * bucket, Integer.BYTES);
    return (int) new Unpacking(word).fixed(Integer.BYTES);
  }

  /** The language fixes the hash of a string, so it may be stored. */
  private int bucketOf(String key) {
    return Math.floorMod(key.hashCode(), buckets);
  }
}
