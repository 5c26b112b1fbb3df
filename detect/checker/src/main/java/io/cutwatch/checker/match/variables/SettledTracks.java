package io.cutwatch.checker.match.variables;

import io.cutwatch.checker.match.pattern.Atom;
import org.agrona.collections.Long2LongHashMap;

/**
 * Remembers the tracks whose last rise proposed many instances, all of them detected already. A
 * later rise of such a track has a larger past, so it can propose nothing new until some other flag
 * of the pattern has risen.
 */
final class SettledTracks {
  private static final int MAX_TRACKS = 16_384;

  private final Long2LongHashMap risesByFlag = new Long2LongHashMap(0);
  private final Long2LongHashMap risesWhenSettled = new Long2LongHashMap(-1);

  void countRise(int flag) {
    if (!risesWhenSettled.isEmpty()) {
      risesByFlag.put(flag, risesByFlag.get(flag) + 1);
    }
  }

  /** {@code key} stands for a track as one trigger, and {@code others} are the other triggers. */
  boolean isStill(long key, Atom[] others) {
    long then = risesWhenSettled.get(key);
    return then >= 0 && then == rises(others);
  }

  void add(long key, Atom[] others) {
    if (risesWhenSettled.size() == MAX_TRACKS) {
      risesWhenSettled.clear();
    }
    risesWhenSettled.put(key, rises(others));
  }

  private long rises(Atom[] atoms) {
    long rises = 0;
    for (Atom atom : atoms) {
      rises += risesByFlag.get(atom.flag());
    }
    return rises;
  }
}
