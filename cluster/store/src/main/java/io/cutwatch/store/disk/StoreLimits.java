package io.cutwatch.store.disk;

/**
 * The sizes that bound a store's memory and files. A simulation shrinks them, so that short
 * histories reach every path.
 *
 * @param blockBytes history bytes under one checksum
 * @param minLogBytes the log is emptied into segments no sooner than at this size
 * @param maxLogBytes and no later than at this
 * @param maxUnsyncedBytes over this, it takes no more until the disk has caught up
 * @param mergeWidth so many small segments are merged into one
 * @param surplusMillis bytes that belong elsewhere stay this long after their stores all have them
 */
public record StoreLimits(
    int blockBytes,
    int minLogBytes,
    int maxLogBytes,
    int maxUnsyncedBytes,
    int mergeWidth,
    int surplusMillis) {
  public static final StoreLimits DEFAULT =
      new StoreLimits(4092, 16 << 20, 64 << 20, 8 << 20, 16, 120_000);

  /** Emptying the log costs two syncs for each partition, so more of them earn a longer log. */
  public long logBytesFor(long partitions) {
    return Math.max(minLogBytes, Math.min(maxLogBytes, partitions * minLogBytes / 4));
  }

  /** Room for one log that is being emptied, and one that is filling. */
  public long maxUnfiledBytes() {
    return 2L * maxLogBytes;
  }

  /** A segment of this size is merged no more. */
  public long fullSegmentBytes() {
    return (long) minLogBytes * 2 / mergeWidth;
  }

  /** How much to ask a peer for at once. */
  public int fetchBytes() {
    return minLogBytes / 8;
  }
}
