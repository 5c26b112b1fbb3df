package io.cutwatch.load.tidewater;

import java.util.List;

/**
 * All that decides what the service does. Times count from the moment at which it begins.
 *
 * @param rate messages a second, over all processes
 * @param lagMillis how late gateways consume, in the {@link Shape#LAGGING} shape
 * @param warmUpMillis when the measured window starts; nothing is planted before
 * @param windowMillis the length of that window
 * @param plants how many accounts are to be locked twice at once, evenly over the window
 * @param narrowWatches how many watches of three terms there are
 */
public record Workload(
    double scale,
    double rate,
    long seed,
    Shape shape,
    Payload payload,
    long lagMillis,
    long warmUpMillis,
    long windowMillis,
    int plants,
    int narrowWatches) {
  /** Messages a second at scale 1. */
  public static final double STANDARD_RATE = 1_500_000;

  /** Each settlement raises and lowers one lock: 100,000 changes a second at the standard rate. */
  private static final double SETTLEMENTS_PER_MESSAGE = 50_000 / STANDARD_RATE;

  private static final int MESSAGES_PER_SETTLEMENT = 2;
  static final int MESSAGES_PER_PAYMENT = 6;

  public static double settlementsPerSecond(double rate) {
    return rate * SETTLEMENTS_PER_MESSAGE;
  }

  /** The same load with a window no longer than this, and plants at the same pace. */
  public Workload cutTo(long millis) {
    long window = Math.min(millis, windowMillis);
    int fewer = (int) (plants * window / windowMillis);
    return new Workload(
        scale, rate, seed, shape, payload, lagMillis, warmUpMillis, window, fewer, narrowWatches);
  }

  double paymentsPerSecond() {
    return (rate - MESSAGES_PER_SETTLEMENT * settlementsPerSecond(rate)) / MESSAGES_PER_PAYMENT;
  }

  long windowEndMicros() {
    return (warmUpMillis + windowMillis) * 1000;
  }

  /** Two seconds before the end, which leaves time for the leader's term to run out. */
  long splitBrainMicros() {
    return windowEndMicros() - Math.min(2000, windowMillis) * 1000;
  }

  /** The form in which a {@link Worker} gets it, since a worker is too lean for a JSON library. */
  public List<String> toArguments() {
    return List.<Object>of(
            scale,
            rate,
            seed,
            shape,
            payload,
            lagMillis,
            warmUpMillis,
            windowMillis,
            plants,
            narrowWatches)
        .stream()
        .map(Object::toString)
        .toList();
  }

  static Workload fromArguments(String[] arguments) {
    return new Workload(
        Double.parseDouble(arguments[0]),
        Double.parseDouble(arguments[1]),
        Long.parseLong(arguments[2]),
        Shape.valueOf(arguments[3]),
        Payload.valueOf(arguments[4]),
        Long.parseLong(arguments[5]),
        Long.parseLong(arguments[6]),
        Long.parseLong(arguments[7]),
        Integer.parseInt(arguments[8]),
        Integer.parseInt(arguments[9]));
  }
}
