package io.cutwatch.shipper;

import io.cutwatch.model.BadInputException;
import java.time.Duration;

/**
 * The delay within which 99 detections in 100 should come. Half of it is spent on the shipper's
 * tick, since each tick has a fixed cost, and the rest is left for storing, checking and reporting.
 */
public record DelayBudget(long millis) {
  private static final long LEAST_MILLIS = 20;

  /** At a longer tick, stores and checkers would take a page that is on time for a late one. */
  private static final long MOST_MILLIS = 200;

  public static final DelayBudget DEFAULT = new DelayBudget(100);

  /** For a command that ships to a node of its own, and whose user waits. */
  public static final DelayBudget LEAST = new DelayBudget(LEAST_MILLIS);

  public DelayBudget {
    if (millis < LEAST_MILLIS || millis > MOST_MILLIS) {
      throw new BadInputException(
          "a delay budget is from %dms to %dms, not %dms"
              .formatted(LEAST_MILLIS, MOST_MILLIS, millis));
    }
  }

  public static DelayBudget of(Duration delay) {
    return new DelayBudget(delay.toMillis());
  }

  long tickMillis() {
    return millis / 2;
  }
}
