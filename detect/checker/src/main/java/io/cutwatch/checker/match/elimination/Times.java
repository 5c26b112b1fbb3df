package io.cutwatch.checker.match.elimination;

import io.cutwatch.checker.index.Timeline;
import java.util.function.LongPredicate;

/** Searches the Lamport times of a history. Each method gives 0 if there is no such time. */
final class Times {
  private Times() {}

  static long lastBefore(Timeline process, long wallMicros) {
    return process.wallAt(0) < wallMicros
        ? last(process.known(), time -> process.wallAt(time) < wallMicros)
        : 0;
  }

  /** The last, up to a limit, to pass a test which every earlier one passes too. */
  static long last(long limit, LongPredicate test) {
    long low = 0;
    long high = limit;
    for (long probe = high; low < high; probe = (low + high + 1) >>> 1) {
      if (test.test(probe)) {
        low = probe;
      } else {
        high = probe - 1;
      }
    }
    return low;
  }
}
