package io.cutwatch.ledger;

import java.util.ArrayList;
import java.util.List;
import java.util.Optional;

/**
 * The conditions of a run's latest removed watches, whose detections can still be asked about. The
 * field is a stored format.
 */
final class RemovedWatches {
  static final int MAX_WATCHES = 32;

  /** It stays in every node's heap, and no limit on the catalog counts it. */
  static final int MAX_BYTES = 16 << 10;

  private record Removed(List<Long> ids, String condition) {
    long bytes() {
      return condition.length() + (long) Long.BYTES * ids.size();
    }
  }

  private final List<Removed> oldestFirst = new ArrayList<>();

  void add(WatchRecord watch) {
    var removed = new Removed(List.copyOf(watch.ids), watch.spec.condition());
    if (watch.detections == 0 || removed.bytes() > MAX_BYTES) {
      return;
    }
    oldestFirst.add(removed);
    while (oldestFirst.size() > MAX_WATCHES
        || oldestFirst.stream().mapToLong(Removed::bytes).sum() > MAX_BYTES) {
      oldestFirst.remove(0);
    }
  }

  Optional<String> conditionOf(long watchId) {
    return oldestFirst.stream()
        .filter(removed -> removed.ids().contains(watchId))
        .map(Removed::condition)
        .findAny();
  }
}
