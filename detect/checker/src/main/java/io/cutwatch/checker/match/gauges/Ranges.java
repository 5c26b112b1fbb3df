package io.cutwatch.checker.match.gauges;

import io.cutwatch.checker.derived.Sought;
import io.cutwatch.checker.scratch.Scratch;

/** Ranges of values in scratch. Each is two words: the least and the most. */
record Ranges(Scratch scratch) {
  static final int WORDS = 2;

  void clear(long range) {
    scratch.set(range, Long.MAX_VALUE);
    scratch.set(range + 1, Long.MIN_VALUE);
  }

  /** Returns whether it grew. */
  boolean widen(long range, long least, long most) {
    boolean down = least < scratch.get(range);
    boolean up = most > scratch.get(range + 1);
    if (down) {
      scratch.set(range, least);
    }
    if (up) {
      scratch.set(range + 1, most);
    }
    return down || up;
  }

  void include(long range, long other) {
    widen(range, scratch.get(other), scratch.get(other + 1));
  }

  boolean hasAny(long range, Sought sought) {
    return sought.hasAnyOf(scratch.get(range), scratch.get(range + 1));
  }

  boolean hasOnly(long range, Sought sought) {
    return sought.hasAllOf(scratch.get(range), scratch.get(range + 1));
  }
}
