package io.cutwatch.checker.match.families;

import io.cutwatch.checker.index.Key;
import java.util.ArrayList;
import java.util.List;

/** Splits each key of a batch of changes once, though several ask for its parts. */
final class Splitter {
  private static final int LOOK_AHEAD = 8;

  private final List<Key> keys = new ArrayList<>();
  private final List<Key[]> parts = new ArrayList<>();
  private int next;

  void clear() {
    keys.clear();
    parts.clear();
    next = 0;
  }

  /** Call it in the order in which they will be asked for. */
  Key[] expect(Key key) {
    Key[] own = key.parts();
    keys.add(key);
    parts.add(own);
    return own;
  }

  Key[] partsOf(Key key) {
    for (int i = next; i < Math.min(keys.size(), next + LOOK_AHEAD); i++) {
      if (keys.get(i).equals(key)) {
        next = i;
        return parts.get(i);
      }
    }
    return key.parts();
  }
}
