package io.cutwatch.shipper;

import io.cutwatch.wire.Clock;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Logs troubles that are retried many times a second, without flooding the log. */
final class Warnings {
  private static final Logger LOG = LoggerFactory.getLogger(Warnings.class);
  private static final long SPACING_MILLIS = 10_000;

  private final Clock clock;
  private long quietUntilMillis;

  Warnings(Clock clock) {
    this.clock = clock;
  }

  void warn(String trouble) {
    if (clock.millis() >= quietUntilMillis) {
      quietUntilMillis = clock.millis() + SPACING_MILLIS;
      LOG.warn("{}", trouble);
    }
  }
}
