package io.cutwatch.checker.index;

import org.agrona.collections.LongArrayList;

/**
 * Says from which place on a {@link PageLog}'s hearers all come after some time. A late message is
 * read long after those that were sent with it. So without this, a search about an old point would
 * have to read every row up to the newest.
 */
final class LaterPasses {
  static final long NONE = Long.MAX_VALUE;

  // Both rise. No row from one of the places on has a receive before its time.
  private final LongArrayList places = new LongArrayList();
  private final LongArrayList times = new LongArrayList();

  /** For a pass whose hearers are about to be written to the ring. */
  void add(PageRing ring, long earliestReceive) {
    long place = ring.nextPlace();
    while (!times.isEmpty() && times.getLong(times.size() - 1) >= earliestReceive) {
      times.removeAt(times.size() - 1);
      place = places.removeAt(places.size() - 1);
    }
    places.addLong(place);
    times.addLong(earliestReceive);
    int half = places.size() / 2;
    if (!ring.has(places.getLong(half))) {
      places.subList(0, half).clear();
      times.subList(0, half).clear();
    }
  }

  /** No row at this place or beyond has a receive up to the time. It may be {@link #NONE}. */
  long placeAfter(long time) {
    int high = times.size() - 1;
    if (high < 0 || times.getLong(high) <= time) {
      return NONE;
    }
    for (int low = 0; low < high; ) {
      int middle = (low + high) >>> 1;
      if (times.getLong(middle) > time) {
        high = middle;
      } else {
        low = middle + 1;
      }
    }
    return places.getLong(high);
  }
}
