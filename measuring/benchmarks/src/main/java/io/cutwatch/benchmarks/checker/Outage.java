package io.cutwatch.benchmarks.checker;

import java.util.Arrays;

/** One process in so many ships nothing for some seconds, and then catches up. */
record Outage(Recording recording, int oneIn, int seconds) {
  /** By then the checker's code is compiled. */
  private static final long START_MICROS = 24_000_000;

  /** A host that returns ships so many times as fast as its processes write. */
  private static final int RETURN_SPEED = 12;

  /** They return one after another, as their connections are tried again. */
  private static final long RETURN_MICROS = 6_000_000;

  long endMicros() {
    return START_MICROS + 1_000_000L * seconds;
  }

  /** How much of each history is confirmed so far into the run. */
  int[] lengthsAt(long micros) {
    int[] lengths = new int[recording.processes()];
    Arrays.setAll(lengths, place -> (int) recording.lengthAfter(place, shippedBy(micros, place)));
    return lengths;
  }

  private long shippedBy(long micros, int place) {
    long backMicros = endMicros() + RETURN_MICROS * place / recording.processes();
    long reached = START_MICROS + RETURN_SPEED * Math.max(0, micros - backMicros);
    return place % oneIn == 0 ? Math.min(micros, reached) : micros;
  }
}
