package io.cutwatch.shiviz;

import java.util.Arrays;

/** A vector clock without its zeros. Hosts are numbers. */
final class Clock {
  static final Clock ZERO = new Clock(new long[0]);

  /** Made by {@link #entry}, and in order. */
  private final long[] entries;

  private final long sum;

  Clock(long[] entries) {
    Arrays.sort(entries);
    this.entries = entries;
    long total = 0;
    for (long entry : entries) {
      total += (int) entry;
    }
    sum = total;
  }

  static long entry(int host, int count) {
    return (long) host << Integer.SIZE | count;
  }

  int size() {
    return entries.length;
  }

  int hostAt(int index) {
    return (int) (entries[index] >>> Integer.SIZE);
  }

  int countAt(int index) {
    return (int) entries[index];
  }

  int get(int host) {
    int index = -Arrays.binarySearch(entries, entry(host, 0)) - 1; // No entry is 0, so never found.
    return index < size() && hostAt(index) == host ? countAt(index) : 0;
  }

  /** It rises along every chain of causes, so sorting by it gives a possible order of events. */
  long sum() {
    return sum;
  }

  /** A host whose entry here is above its entry in the other clock, or -1. */
  int hostAheadOf(Clock other) {
    for (int i = 0; i < size(); i++) {
      if (countAt(i) > other.get(hostAt(i))) {
        return hostAt(i);
      }
    }
    return -1;
  }

  Clock ticked(int host) {
    int count = get(host);
    long[] next = Arrays.copyOf(entries, count == 0 ? size() + 1 : size());
    next[count == 0 ? size() : Arrays.binarySearch(entries, entry(host, count))] =
        entry(host, count + 1);
    return new Clock(next);
  }
}
