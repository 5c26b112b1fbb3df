package io.cutwatch.checker.causality;

import io.cutwatch.checker.index.ReceiveWindow;
import io.cutwatch.checker.index.Timeline;
import java.util.Arrays;

/**
 * Reads one timeline's receives, newest first. It copies a few at a time, so that their cache
 * misses overlap, and so that it holds no window while the index changes.
 */
final class BackwardCursor {
  private static final int RECEIVES_AT_ONCE = 32;

  private final Timeline timeline;

  /** Pairs of a time and what was heard then. */
  private long[] copied = new long[2 * RECEIVES_AT_ONCE];

  private int next;
  private int end;
  private long uncopiedThrough;

  BackwardCursor(Timeline timeline) {
    this.timeline = timeline;
  }

  /** The next receive is to be the last by this time, which must have been read. */
  void moveTo(long time) {
    next = 0;
    end = 0;
    uncopiedThrough = time;
  }

  /** The time of the next receive, or 0 if none is left. */
  long nextTime() {
    while (next == end && uncopiedThrough > 0) {
      copy();
    }
    return next == end ? 0 : copied[next];
  }

  /** Call after {@link #nextTime}. */
  long takeHeard() {
    next += 2;
    return copied[next - 1];
  }

  private void copy() {
    ReceiveWindow window = timeline.receivesBy(uncopiedThrough);
    long index = window.lastBy(uncopiedThrough);
    next = 0;
    end = 0;
    for (long first = window.first(); index > first; index--) {
      long time = window.time(index);
      // The entries of one vector clock share a time, and a copy cannot end among them.
      if (end >= 2 * RECEIVES_AT_ONCE && time != copied[end - 2]) {
        break;
      }
      if (end == copied.length) {
        copied = Arrays.copyOf(copied, 2 * end);
      }
      copied[end++] = time;
      copied[end++] = window.heard(index);
    }
    uncopiedThrough = window.time(index);
  }
}
