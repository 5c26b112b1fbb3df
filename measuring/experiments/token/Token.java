package io.cutwatch.benchmarks.checker;

/**
 * A cut that the earliest match cannot be below, as a Lamport time for each process.
 *
 * <p>Every token that ever existed is such a bound, and so is the join of any two. So an old token,
 * a duplicate or an empty one can cost work, but cannot give a wrong answer.
 */
final class Token {
  /** The cut must include this much of each process. */
  final int[] needed;

  /** What each process had heard by this time is in {@link #needed}. */
  final int[] scanned;

  /** The flag is up from {@link #scanned} until just before this time. 0 if it is down there. */
  final int[] upUntil;

  /** Counts hops. Of several tokens, only those that are the highest seen so far travel on. */
  long serial;

  /** Some process has ended with no interval left. */
  boolean exhausted;

  Token(int processes) {
    needed = new int[processes];
    scanned = new int[processes];
    upUntil = new int[processes];
  }

  Token copy() {
    Token copy = new Token(needed.length);
    copy.join(this);
    return copy;
  }

  void join(Token other) {
    for (int process = 0; process < needed.length; process++) {
      needed[process] = Math.max(needed[process], other.needed[process]);
      if (other.scanned[process] > scanned[process]) {
        scanned[process] = other.scanned[process];
        upUntil[process] = other.upUntil[process];
      } else if (other.scanned[process] == scanned[process]) {
        upUntil[process] = Math.max(upUntil[process], other.upUntil[process]);
      }
    }
    serial = Math.max(serial, other.serial);
    exhausted |= other.exhausted;
  }

  /** Garg and Chase's red: the process has yet to advance to what is needed of it. */
  boolean isBehind(int process) {
    return scanned[process] < needed[process];
  }

  boolean isDown(int process) {
    return upUntil[process] == 0;
  }

  /**
   * Whether the intervals at {@link #scanned} match. They do once the cut is consistent, or sooner
   * if all last beyond its latest time, since nothing in its past is later than that.
   */
  boolean matches() {
    boolean consistent = true;
    int latest = 0;
    int firstEnd = Integer.MAX_VALUE;
    for (int process = 0; process < needed.length; process++) {
      consistent &= !isBehind(process);
      latest = Math.max(latest, needed[process]);
      firstEnd = Math.min(firstEnd, upUntil[process]);
    }
    return firstEnd > (consistent ? 0 : latest);
  }
}
