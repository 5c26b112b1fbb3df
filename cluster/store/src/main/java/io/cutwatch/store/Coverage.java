package io.cutwatch.store;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.agrona.collections.Long2ObjectHashMap;

/**
 * Which confirmed bytes of each history can be had. Bytes may come in any order, and a history's
 * length ends at its first hole. Trimmed bytes count as present. Thread-safe.
 */
final class Coverage {
  /** One history. Use it only while holding the lock of its coverage. */
  static final class History {
    final Ranges ranges = new Ranges();
    long length;

    /** The latest sighting that holds for that length. */
    long aliveMicros;

    private long changedAt;

    void add(long from, long to, long seenAliveMicros) {
      ranges.add(from, to);
      length = ranges.firstMissing(0);
      if (to <= length) {
        aliveMicros = Math.max(aliveMicros, seenAliveMicros);
      }
    }

    void clear() {
      ranges.clear();
      length = 0;
      aliveMicros = 0;
    }
  }

  /** The state of one history at one moment. */
  record Length(long history, long length, long aliveMicros) {}

  private final Long2ObjectHashMap<History> histories = new Long2ObjectHashMap<>();
  private long version;

  /** Finds or makes a history, which counts as a change of it. The caller holds the lock. */
  History edit(long history) {
    History found = histories.get(history);
    if (found == null) {
      found = new History();
      histories.put(history, found);
    }
    found.changedAt = ++version;
    return found;
  }

  synchronized void add(long history, long from, long to, long aliveMicros) {
    edit(history).add(from, to, aliveMicros);
  }

  synchronized void clear() {
    histories.forEachLong((history, found) -> found.clear());

    version++;
    histories.forEachLong((history, found) -> found.changedAt = version);
  }

  synchronized long firstMissing(long history, long from) {
    History found = histories.get(history);
    return found == null ? from : found.ranges.firstMissing(from);
  }

  synchronized long nextStart(long history, long after) {
    History found = histories.get(history);
    return found == null ? Long.MAX_VALUE : found.ranges.nextStart(after);
  }

  synchronized int size() {
    return histories.size();
  }

  /** Rises with every change. */
  synchronized long version() {
    return version;
  }

  /** The histories that have changed since it had this version. With 0, all. */
  synchronized List<Length> changedSince(long earlier) {
    List<Length> changed = new ArrayList<>();
    if (version > earlier) {
      histories.forEachLong(
          (history, found) -> {
            if (found.changedAt > earlier) {
              changed.add(new Length(history, found.length, found.aliveMicros));
            }
          });
    }
    return changed;
  }

  /** Those with bytes after a hole. */
  synchronized Set<Long> withHoles() {
    Set<Long> holed = new HashSet<>();
    histories.forEachLong(
        (history, found) -> {
          if (found.ranges.end() > found.length) {
            holed.add(history);
          }
        });
    return holed;
  }

  void report(String run, GrowthListener into) {
    for (Length each : changedSince(0)) {
      if (each.length() > 0) {
        into.historyGrew(run, each.history(), each.length(), each.aliveMicros());
      }
    }
  }
}
