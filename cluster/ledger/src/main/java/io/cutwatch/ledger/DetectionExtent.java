package io.cutwatch.ledger;

/**
 * How many detections a run has.
 *
 * @param largestBytes none of them is larger, as stored
 */
public record DetectionExtent(long count, int largestBytes) {
  static final int MAX_BYTES = 15 << 20;

  /** The most bytes that are read for a page of the run's detections after this one. */
  public long pageBytes(long after, int limit) {
    long wanted = pageSize(after, limit);
    return Math.min(wanted * largestBytes, (long) LedgerView.PAGE_BYTES + largestBytes);
  }

  /** The most detections in that page. */
  public long pageSize(long after, int limit) {
    return Math.max(0, Math.min(limit, count - Math.max(0, after)));
  }
}
