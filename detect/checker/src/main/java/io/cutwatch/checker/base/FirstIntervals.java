package io.cutwatch.checker.base;

import io.cutwatch.checker.base.Prelude.Kept;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/**
 * What a prelude keeps of a flag under ONCE: each key's first rise, and the fall that ends it, so
 * that a reader does not take the key to be up still.
 */
final class FirstIntervals {
  private final Set<Object> risen = new HashSet<>();
  private final List<Kept> records = new ArrayList<>();
  private Set<Object> open = new HashSet<>();

  /** For each change of the flag, in order. Then {@link #add} it, if so. */
  boolean wants(Object key, Replay change) {
    if (!change.raises()) {
      return open.remove(key);
    }
    return !change.record.hasValue() && risen.add(key) && open.add(key);
  }

  void add(Kept change) {
    records.add(change);
  }

  /** At a restart or a gap, which a prelude keeps anyway. */
  void endAll() {
    open = new HashSet<>();
  }

  List<Kept> records() {
    return records;
  }
}
