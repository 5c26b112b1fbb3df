package io.cutwatch.load.tidewater;

import java.util.concurrent.atomic.AtomicLongArray;

/** One process's counters. Its own thread counts; any thread may read what it has published. */
@SuppressWarnings("EnumOrdinal") // An EnumMap would box on the hot path.
public final class Tally {
  private final long[] counts = new long[Counter.values().length];
  private final AtomicLongArray published = new AtomicLongArray(counts.length);

  public void add(Counter counter, long amount) {
    counts[counter.ordinal()] += amount;
  }

  public void publish() {
    for (int i = 0; i < counts.length; i++) {
      published.lazySet(i, counts[i]);
    }
  }

  public void addPublishedTo(long[] sums) {
    for (int i = 0; i < sums.length; i++) {
      sums[i] += published.get(i);
    }
  }
}
