package io.cutwatch.store;

import io.cutwatch.wire.Link;
import io.cutwatch.wire.Message;
import org.jspecify.annotations.Nullable;

/**
 * When a stream's pages have come unasked, from its shipper or relayed. A shipper hears too rarely
 * from the store that relays to miss it in time, so the other stores tell it when pages stop.
 */
final class Arrivals {
  private static final long LEAST_LULL_MILLIS = 60;

  /** A shipper cannot act on the first word, which may have crossed its next page. */
  private static final long TELLING_MILLIS = 4 * Store.TICK_MILLIS;

  /** Null until the shipper has sent pages itself, and while this store relays them. */
  @Nullable Link shipper;

  private long lastMillis = Long.MIN_VALUE / 4;
  private long gapMillis;

  void came(long nowMillis) {
    gapMillis = nowMillis - lastMillis;
    lastMillis = nowMillis;
  }

  long lastMillis() {
    return lastMillis;
  }

  void tellOfLull(Stream stream, long nowMillis) {
    long lateMillis = nowMillis - lastMillis - Math.max(LEAST_LULL_MILLIS, gapMillis * 3 / 2);
    if (lateMillis > 0 && lateMillis < TELLING_MILLIS && shipper != null && shipper.isWritable()) {
      shipper.send(new Message.Lull(stream.position()));
    }
  }
}
