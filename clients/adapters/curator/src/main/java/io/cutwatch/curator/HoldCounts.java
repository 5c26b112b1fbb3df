package io.cutwatch.curator;

import io.cutwatch.probe.KeyedFlag;
import java.util.HashMap;
import java.util.Map;

/** Keeps a flag true while any thread has a hold on it, as several readers may. Thread-safe. */
final class HoldCounts {
  record Key(KeyedFlag flag, String name) {}

  private final Map<Key, Integer> counts = new HashMap<>();

  synchronized void add(Key key) {
    counts.merge(key, 1, Integer::sum);
    key.flag().set(key.name(), true);
  }

  synchronized void remove(Key key) {
    if (counts.merge(key, -1, Integer::sum) == 0) {
      counts.remove(key);
      key.flag().set(key.name(), false);
    }
  }
}
