package io.cutwatch.wire;

import java.time.Instant;

/** Time, as an argument, so that a simulation can supply its own. */
public interface Clock {
  Clock SYSTEM =
      new Clock() {
        private final long originNanos = System.nanoTime();

        @Override
        public long millis() {
          return (System.nanoTime() - originNanos) / 1_000_000;
        }

        @Override
        public long micros() {
          return (System.nanoTime() - originNanos) / 1_000;
        }

        @Override
        public long wallMicros() {
          Instant now = Instant.now();
          return now.getEpochSecond() * 1_000_000 + now.getNano() / 1_000;
        }
      };

  /** Never negative, and never steps back. */
  long millis();

  /** The same, more finely. */
  default long micros() {
    return 1_000 * millis();
  }

  /** Since 1970. It may jump, so it never times anything. */
  long wallMicros();
}
