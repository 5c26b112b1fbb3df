package io.cutwatch.store.partitions;

import io.cutwatch.store.bytes.Coverage;
import java.util.HashSet;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * The bytes of a partition that have been read from its segments, and have passed their checksums,
 * since the members last changed. Only those let another store give up its copy. Thread-safe.
 */
public final class ReadBack {
  /** Whoever waits for it asks again well within this time. */
  private static final long WANTED_MILLIS = 3_000;

  private final Set<Segment> read = new HashSet<>();
  private Coverage bytes = new Coverage();
  private long wantedUntilMillis = Long.MIN_VALUE;
  private long urgentUntilMillis = Long.MIN_VALUE;
  private long starts;

  /** Has the store read the other segments too, for a while. */
  public synchronized void want(long nowMillis) {
    wantedUntilMillis = nowMillis + WANTED_MILLIS;
  }

  /** As {@link #want}, but at the disk's speed, since a user waits. */
  public synchronized void wantUrgently(long nowMillis) {
    want(nowMillis);
    urgentUntilMillis = wantedUntilMillis;
  }

  public synchronized boolean isUrgent(long nowMillis) {
    return nowMillis < urgentUntilMillis;
  }

  public synchronized void startOver() {
    starts++;
    read.clear();
    bytes = new Coverage();
  }

  /** The segment to read now, if any. The newest come first, since they have a stand-in's bytes. */
  public synchronized @Nullable Segment next(Segments segments, long nowMillis) {
    return nowMillis >= wantedUntilMillis
        ? null
        : segments.all().stream()
            .filter(each -> !read.contains(each))
            .reduce((older, newer) -> newer)
            .orElse(null);
  }

  synchronized long starts() {
    return starts;
  }

  /** Notes a segment, unless it was read before the latest of the {@link #starts}. */
  synchronized void add(Segment segment, SegmentDirectory directory, long startsThen) {
    if (startsThen == starts) {
      read.add(segment);
      directory.cover(bytes);
    }
  }

  public synchronized Coverage bytes() {
    return bytes;
  }
}
