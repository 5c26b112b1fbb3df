package io.cutwatch.model;

/**
 * The delay within which 99 of a run's detections in 100 should come. Half of it is spent on the
 * shippers' tick, since each tick has a fixed cost, and the rest is left for storing, checking and
 * reporting.
 */
public final class DelayBudget {
  public static final int DEFAULT_MILLIS = 100;

  /** That of a command which ships to a node of its own, and whose user waits. */
  public static final int LEAST_MILLIS = 20;

  /** At a longer tick, stores and checkers would take a page that is on time for a late one. */
  public static final int MOST_MILLIS = 200;

  private DelayBudget() {}

  /** Throws a {@link BadInputException} if no run may have it. */
  public static int checked(long millis) {
    if (millis < LEAST_MILLIS || millis > MOST_MILLIS) {
      throw new BadInputException(
          "a delay budget is from %dms to %dms, not %dms"
              .formatted(LEAST_MILLIS, MOST_MILLIS, millis));
    }
    return (int) millis;
  }
}
