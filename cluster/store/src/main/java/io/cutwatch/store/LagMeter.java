package io.cutwatch.store;

import io.cutwatch.wire.Message;
import io.cutwatch.wire.Page;
import org.jspecify.annotations.Nullable;

/** Measures one shipper's {@link Message.Lag}, by the quickest of its recent frames. */
final class LagMeter {
  static final int FRAMES_PER_ESTIMATE = 32;
  private static final long TOLERANCE_MICROS = 700;

  private long leastMicros = Long.MAX_VALUE;
  private long toldMicros;
  private int frames;

  /** Returns what to tell the shipper, if that has changed. */
  Message.@Nullable Lag note(Page.Transit transit) {
    leastMicros = Math.min(leastMicros, transit.receivedMicros() - transit.sentMicros());
    if (++frames < FRAMES_PER_ESTIMATE) {
      return null;
    }
    long lagMicros = leastMicros;
    leastMicros = Long.MAX_VALUE;
    frames = 0;
    if (Math.abs(lagMicros - toldMicros) <= TOLERANCE_MICROS) {
      return null;
    }
    toldMicros = lagMicros;
    return new Message.Lag(lagMicros);
  }
}
