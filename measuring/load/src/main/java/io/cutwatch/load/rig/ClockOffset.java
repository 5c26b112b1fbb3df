package io.cutwatch.load.rig;

import java.util.ArrayDeque;
import java.util.Collections;
import java.util.Comparator;

/**
 * How far another machine's clock is ahead of this one's, by Cristian's method. The quickest of the
 * recent round trips counts, since it leaves the least doubt; old ones go because clocks drift.
 */
final class ClockOffset {
  private static final int KEPT = 24;

  private record Reading(long aheadMicros, long errorMicros) {}

  private final ArrayDeque<Reading> readings = new ArrayDeque<>();

  void add(long askedMicros, long theirMicros, long answeredMicros) {
    long half = Math.abs(answeredMicros - askedMicros) / 2;
    Reading fresh = new Reading(theirMicros - askedMicros - half, half);
    // Those that cannot be true together with it are from before a clock was set.
    readings.removeIf(
        old -> Math.abs(old.aheadMicros - fresh.aheadMicros) > old.errorMicros + half + 1);
    readings.add(fresh);
    if (readings.size() > KEPT) {
      readings.remove();
    }
  }

  long aheadMicros() {
    return best().aheadMicros;
  }

  long errorMicros() {
    return best().errorMicros;
  }

  private Reading best() {
    return Collections.min(readings, Comparator.comparingLong(Reading::errorMicros));
  }
}
