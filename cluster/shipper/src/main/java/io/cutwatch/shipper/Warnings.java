package io.cutwatch.shipper;

import io.cutwatch.wire.Clock;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Logs troubles that are retried many times a second, without flooding the log. */
final class Warnings {
  private static final Logger LOG = LoggerFactory.getLogger(Warnings.class);
  private static final long SPACING_MILLIS = 10_000;
  private static final int MAX_CHARS = 500;

  private final Clock clock;
  private long quietUntilMillis;
  private String latest = "";
  private long latestAtMillis;

  Warnings(Clock clock) {
    this.clock = clock;
  }

  /** The last trouble, shortened, or nothing if there has been none for a while. */
  String recent() {
    return clock.millis() - latestAtMillis < SPACING_MILLIS
        ? latest.substring(0, Math.min(latest.length(), MAX_CHARS))
        : "";
  }

  void warn(String trouble) {
    latest = trouble;
    latestAtMillis = clock.millis();
    if (clock.millis() >= quietUntilMillis) {
      quietUntilMillis = clock.millis() + SPACING_MILLIS;
      LOG.warn("{}", trouble);
    }
  }
}
