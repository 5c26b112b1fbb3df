package io.cutwatch.checker.match.elimination;

import io.cutwatch.checker.index.Timeline;
import java.util.List;

/** A moment until which something must last. No host's clock need show it exactly. */
interface Moment {
  /** What ends before this, on that history's clock, ends too soon. */
  long earliestOn(Timeline process);

  /** What lasts until this lasts long enough. */
  long latestOn(Timeline process);

  /** Whether whatever was there at all of these times surely lasted until the moment. */
  default boolean isReachedBy(List<Reading> times) {
    return times.stream().anyMatch(time -> time.micros() >= latestOn(time.process()));
  }

  /** One that lies between the same two times on every clock. */
  record Between(long earliestMicros, long latestMicros) implements Moment {
    @Override
    public long earliestOn(Timeline process) {
      return earliestMicros;
    }

    @Override
    public long latestOn(Timeline process) {
      return latestMicros;
    }
  }
}
