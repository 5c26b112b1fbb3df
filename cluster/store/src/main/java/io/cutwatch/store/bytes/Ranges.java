package io.cutwatch.store.bytes;

import io.cutwatch.wire.Extent;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/** A set of offsets in a history, as sorted ranges. It is nearly always one range. */
public final class Ranges {
  private long[] bounds = new long[2];
  private int size;

  public void add(long from, long to) {
    if (from >= to) {
      return;
    }
    int first = boundsUpTo(from - 1) & ~1;
    int after = first;
    while (after < size && bounds[after] <= to) {
      after += 2;
    }
    long low = after > first ? Math.min(from, bounds[first]) : from;
    long high = after > first ? Math.max(to, bounds[after - 1]) : to;
    if (after != first + 2) {
      bounds = after == first && size == bounds.length ? Arrays.copyOf(bounds, 2 * size) : bounds;
      System.arraycopy(bounds, after, bounds, first + 2, size - after);
      size += first + 2 - after;
    }
    bounds[first] = low;
    bounds[first + 1] = high;
  }

  /** The first offset from this one on that is not in the set. */
  public long firstMissing(long from) {
    int passed = boundsUpTo(from);
    return passed % 2 == 0 ? from : bounds[passed];
  }

  /** Where the first range after this offset starts, or {@link Long#MAX_VALUE}. */
  public long nextStart(long after) {
    int next = (boundsUpTo(after) + 1) & ~1;
    return next < size ? bounds[next] : Long.MAX_VALUE;
  }

  /** How many bounds are at most this offset. That is odd just for an offset in the set. */
  private int boundsUpTo(long offset) {
    int found = Arrays.binarySearch(bounds, 0, size, offset);
    return found >= 0 ? found + 1 : -found - 1;
  }

  public long end() {
    return size == 0 ? 0 : bounds[size - 1];
  }

  public List<Extent> after(long offset) {
    List<Extent> parts = new ArrayList<>();
    for (int i = 0; i < size; i += 2) {
      if (bounds[i] > offset) {
        parts.add(new Extent(bounds[i], bounds[i + 1]));
      }
    }
    return parts;
  }

  public void forEach(long history, Coverage into) {
    for (int i = 0; i < size; i += 2) {
      into.add(history, bounds[i], bounds[i + 1], 0);
    }
  }
}
