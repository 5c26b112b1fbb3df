package io.cutwatch.audit;

import java.util.HashMap;
import java.util.Map;

/**
 * How a scenario's cluster is founded and its run is started.
 *
 * @param retainMillis 0 if the run is never trimmed
 * @param fullRateSeconds how long the {@link StandardLoad} runs beside it, or 0
 * @param zones among which the nodes are dealt, or 0
 */
record Shape(int founders, int spread, int retainMillis, int fullRateSeconds, int zones) {
  static final Shape USUAL = whole(3);
  static final Shape NINE_IN_ZONES = new Shape(9, 1, 0, 0, 3);
  static final Shape TRIMMED = new Shape(3, 1, 6_000, 0, 0);
  static final Shape TRIMMED_CLOSELY = new Shape(3, 1, 3_000, 0, 0);

  /** For processes that are dead for seconds. They are back within the retention. */
  static final Shape TRIMMED_LOOSELY = new Shape(3, 1, 15_000, 0, 0);

  static Shape whole(int founders) {
    return new Shape(founders, 1, 0, 0, 0);
  }

  static Shape spread(int founders) {
    return new Shape(founders, 3, 0, 0, 0);
  }

  Shape trimmed() {
    return new Shape(founders, spread, TRIMMED.retainMillis, fullRateSeconds, zones);
  }

  Shape inShares(int shares) {
    return new Shape(founders, shares, retainMillis, fullRateSeconds, zones);
  }

  Shape atFullRateFor(int seconds) {
    return new Shape(founders, spread, retainMillis, seconds, zones);
  }

  boolean isAtFullRate() {
    return fullRateSeconds > 0;
  }

  boolean isTrimmed() {
    return retainMillis > 0;
  }

  /** The fields that ask for it when the run is started. */
  Map<String, Object> request() {
    Map<String, Object> fields = new HashMap<>();
    if (spread > 1) {
      fields.put("spread", spread);
    }
    if (isTrimmed()) {
      fields.put("retain_millis", retainMillis);
    }
    return fields;
  }
}
