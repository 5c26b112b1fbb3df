package io.cutwatch.load.tidewater;

import java.util.List;
import java.util.SplittableRandom;

/**
 * All that decides what the service does. Times count from the moment at which it begins.
 *
 * @param rate messages a second, over all processes
 * @param lagMillis how late gateways consume, in the {@link Shape#LAGGING} shape; how long keys
 *     rest, in {@link Shape#QUEUED}; the longest lag, in {@link Shape#BROKERED}
 * @param warmUpMillis when the measured window starts; nothing is planted before
 * @param windowMillis the length of that window
 * @param plants how many accounts are to be locked twice at once, evenly over the window
 * @param narrowWatches how many watches of three terms there are
 * @param alternating whether the library is used only in every second one of the {@link Phases}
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
    int narrowWatches,
    Transport transport,
    boolean alternating) {
  /** Messages a second at scale 1. */
  public static final double STANDARD_RATE = 1_500_000;

  /** Each settlement raises and lowers one lock: 100,000 changes a second at the standard rate. */
  private static final double SETTLEMENTS_PER_MESSAGE = 50_000 / STANDARD_RATE;

  private static final int MESSAGES_PER_SETTLEMENT = 2;
  static final int MESSAGES_PER_PAYMENT = 6;

  /** A load on sockets that uses the library throughout. */
  public Workload(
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
    this(
        scale,
        rate,
        seed,
        shape,
        payload,
        lagMillis,
        warmUpMillis,
        windowMillis,
        plants,
        narrowWatches,
        Transport.SOCKETS,
        false);
  }

  public static double settlementsPerSecond(double rate) {
    return rate * SETTLEMENTS_PER_MESSAGE;
  }

  /** The same load with a window no longer than this, and plants at the same pace. */
  public Workload cutTo(long millis) {
    long window = Math.min(millis, windowMillis);
    int fewer = (int) (plants * window / windowMillis);
    return with(seed, window, fewer, alternating);
  }

  /** The same load in {@link Phases} without and with the library, and with no plants. */
  public Workload alternatingFor(long millis) {
    return with(seed, millis, 0, true);
  }

  public Workload withSeed(long other) {
    return with(other, windowMillis, plants, alternating);
  }

  private Workload with(long newSeed, long window, int planted, boolean alternates) {
    return new Workload(
        scale,
        rate,
        newSeed,
        shape,
        payload,
        lagMillis,
        warmUpMillis,
        window,
        planted,
        narrowWatches,
        transport,
        alternates);
  }

  public SplittableRandom randomOf(int process) {
    return new SplittableRandom(new SplittableRandom(seed).nextLong() + process);
  }

  double paymentsPerSecond() {
    return (rate - MESSAGES_PER_SETTLEMENT * settlementsPerSecond(rate)) / MESSAGES_PER_PAYMENT;
  }

  public long windowEndMicros() {
    return (warmUpMillis + windowMillis) * 1000;
  }

  /** Two seconds before the end, which leaves time for the leader's term to run out. */
  long splitBrainMicros() {
    return windowEndMicros() - Math.min(2000, windowMillis) * 1000;
  }

  /** The form in which a worker gets it, since it is too lean for a JSON library. */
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
            narrowWatches,
            transport,
            alternating)
        .stream()
        .map(Object::toString)
        .toList();
  }

  public static Workload fromArguments(String[] arguments) {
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
        Integer.parseInt(arguments[9]),
        Transport.valueOf(arguments[10]),
        Boolean.parseBoolean(arguments[11]));
  }
}
