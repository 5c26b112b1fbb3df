package io.cutwatch.checker.match.families;

import io.cutwatch.checker.index.Hashes;
import io.cutwatch.checker.index.PackedPoint;
import io.cutwatch.checker.scratch.Scratch;

/**
 * What a search leaves for later ones. Where it has ruled out a stretch of entries for one reason,
 * the newest of them gets a <em>skip</em> to the stretch's end, with two words that say who else
 * may take it. Entries that were ruled out stay so, which keeps a skip true for good.
 *
 * <pre>
 * skip:  the reason and how many entries are left before the stretch; low; high
 * </pre>
 */
final class Skips {
  static final int WORDS = 3;

  /** As a reason. */
  static final int NONE = 0;

  /**
   * The reason for intervals that each ended before the point "low", or have a deadline of at most
   * "high". Any other reason is a {@link Filter}'s, whose measures lie between the two.
   */
  static final int TOO_EARLY = 1;

  static final long NO_POINT = Long.MAX_VALUE;

  private static final int LOW = Entries.SKIP + 1;
  private static final int HIGH = Entries.SKIP + 2;

  /** A stretch that took more visits is worth replacing another search's skip. */
  private static final int FEW_VISITS = 4;

  private final Scratch scratch;

  // The stretch that is being ruled out, and its first visits.
  private final long[] visited = new long[2 * FEW_VISITS];
  private long visits;
  private int reason = NONE;
  private long low;
  private long high;

  Skips(Scratch scratch) {
    this.scratch = scratch;
  }

  int reasonAt(long entry) {
    return PackedPoint.timeline(scratch.get(entry + Entries.SKIP));
  }

  long leftAt(long entry) {
    return PackedPoint.time(scratch.get(entry + Entries.SKIP));
  }

  long lowAt(long entry) {
    return scratch.get(entry + LOW);
  }

  long highAt(long entry) {
    return scratch.get(entry + HIGH);
  }

  /** Of the present stretch. */
  int reason() {
    return reason;
  }

  void forgetStretch() {
    reason = NONE;
    visits = 0;
  }

  /**
   * Adds an entry, or all that its skip covers, to the stretch. Another reason starts a new one.
   *
   * @param left how many entries were left, this one included
   */
  void ruleOut(long entry, long left, int why, long least, long most) {
    if (why != reason) {
      endStretch(left);
      reason = why;
      low = least;
      high = most;
    }
    // Each point of a search follows its earlier ones.
    low = why == TOO_EARLY && least != NO_POINT ? least : Math.min(low, least);
    high = Math.max(high, most);
    if (visits < visited.length) {
      visited[(int) visits] = entry;
    }
    visits++;
  }

  void endStretch(long left) {
    if (visits > 1 && reasonAt(visited[0]) != reason) {
      write(visited[0], left);
    } else if (visits > FEW_VISITS) {
      // Searches that cannot use each other's skips must not take turns at one entry.
      long choices = Math.min(visits, visited.length);
      write(visited[(int) Math.floorMod(Hashes.mix(low + high + visits), choices)], left);
    }
    forgetStretch();
  }

  private void write(long entry, long left) {
    scratch.set(entry + Entries.SKIP, PackedPoint.of(reason, left));
    scratch.set(entry + LOW, low);
    scratch.set(entry + HIGH, high);
  }
}
