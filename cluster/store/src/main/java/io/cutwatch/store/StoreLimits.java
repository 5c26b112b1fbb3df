package io.cutwatch.store;

/**
 * The sizes that bound a store's memory and log. A simulation shrinks them, so that short histories
 * reach every path.
 *
 * @param blockBytes history bytes under one checksum; part of the stored format
 * @param minLogBytes the log is emptied into the history files no sooner than at this size
 * @param maxLogBytes and no later than at this
 * @param maxUnsyncedBytes over this, it takes no more until the disk has caught up
 * @param surplusMillis a copy that belongs elsewhere stays this long after its stores all have it
 */
public record StoreLimits(
    int blockBytes, int minLogBytes, int maxLogBytes, int maxUnsyncedBytes, int surplusMillis) {
  public static final StoreLimits DEFAULT =
      new StoreLimits(4092, 16 << 20, logBytesForHeap(), 8 << 20, 120_000);

  /** Thousands of histories need a longer log than a small heap could hold twice over. */
  private static int logBytesForHeap() {
    return (int) Math.max(64 << 20, Math.min(512 << 20, Runtime.getRuntime().maxMemory() / 32));
  }

  /** Emptying the log costs a sync for each history in it, so more histories earn a longer log. */
  long logBytesFor(int histories) {
    return Math.max(minLogBytes, Math.min(maxLogBytes, 32L * blockBytes * histories));
  }

  /** Room for one log that is being emptied, and one that is filling. */
  long maxUnfiledBytes() {
    return 2L * maxLogBytes;
  }
}
