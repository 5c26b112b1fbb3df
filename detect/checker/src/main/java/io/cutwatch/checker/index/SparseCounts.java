package io.cutwatch.checker.index;

import io.cutwatch.checker.scratch.Loader;
import io.cutwatch.checker.scratch.Saver;
import java.util.Map;
import java.util.TreeMap;

/** Counts by the run's numbers for flags, of which one history has few or none. */
final class SparseCounts {
  private final Map<Integer, Long> counts = new TreeMap<>();

  void add(int index, long count) {
    counts.merge(index, count, Long::sum);
  }

  long get(int index) {
    return counts.getOrDefault(index, 0L);
  }

  void clear() {
    counts.clear();
  }

  void save(Saver out) {
    out.put(counts.size());
    counts.forEach((index, count) -> out.put(index).put(count));
  }

  void load(Loader in) {
    for (int left = in.nextInt(); left > 0; left--) {
      counts.put(in.nextInt(), in.nextLong());
    }
  }
}
