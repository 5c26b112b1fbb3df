package io.cutwatch.checker.base;

/**
 * When a base gives up the counts of keys that have rested. See journal/forgetting-counts.md.
 *
 * @param restMicros no key that was held within this time is forgotten
 * @param spareBytes nor is any while the older counts take no more than this
 */
public record Forgetting(long restMicros, long spareBytes) {
  public static final Forgetting NEVER = new Forgetting(Long.MAX_VALUE, Long.MAX_VALUE);

  private static final long SPARE_BYTES = 16 << 20;

  public static Forgetting after(long retainMillis) {
    return new Forgetting(1_000 * retainMillis, SPARE_BYTES);
  }
}
