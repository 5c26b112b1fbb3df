package io.cutwatch.store;

/**
 * When a process was seen alive. A sighting holds for a history of at least some length, so it
 * waits until that much can be read. Of those that wait, the oldest and the newest are kept.
 */
final class Sightings {
  private long length;
  private long micros;
  private long oldestLength;
  private long oldestMicros;
  private long newestLength;
  private long newestMicros;

  void add(long atLength, long aliveMicros) {
    if (aliveMicros <= Math.max(micros, newestMicros)) {
      return;
    }
    newestLength = atLength;
    newestMicros = aliveMicros;
    if (oldestMicros <= micros) {
      oldestLength = atLength;
      oldestMicros = aliveMicros;
    }
  }

  /** As {@link Copy#touch}. */
  long touch() {
    return length + newestMicros;
  }

  /** The latest sighting that holds for a history of this length, or 0. */
  long latestWithin(long readable) {
    if (oldestMicros > micros && oldestLength <= readable) {
      length = oldestLength;
      micros = oldestMicros;
      oldestLength = newestLength;
      oldestMicros = newestMicros;
    }
    if (newestMicros > micros && newestLength <= readable) {
      length = newestLength;
      micros = newestMicros;
    }
    return length <= readable ? micros : 0;
  }
}
