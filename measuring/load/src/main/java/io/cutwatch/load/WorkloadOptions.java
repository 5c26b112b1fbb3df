package io.cutwatch.load;

import io.cutwatch.load.tidewater.Payload;
import io.cutwatch.load.tidewater.Shape;
import io.cutwatch.load.tidewater.Topology;
import io.cutwatch.load.tidewater.Watches;
import io.cutwatch.load.tidewater.Workload;
import io.cutwatch.model.BadInputException;
import java.math.BigDecimal;
import java.util.concurrent.ThreadLocalRandom;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The options of {@code soak} that decide what the service does. */
final class WorkloadOptions {
  private static final int WEEK_SECONDS = 7 * 24 * 3600;
  private static final int STANDARD_WATCHES = 20;
  private static final int WATCHES_PER_SCALE = 12;
  private static final int PLANTS = 1_200;
  private static final int PLANTS_PER_SECOND = 10;

  /** A quarter of a region's accounts, so that an unplanted one soon turns up. */
  private static final int MAX_PLANTS = 50_000;

  @Option(
      names = "--scale",
      paramLabel = "X",
      description =
          "Multiplies processes and rates. 1, the default, is 600 processes and 1.5M messages/s.")
  private double scale = 1;

  @Option(names = "--seconds", paramLabel = "N", description = "The measured time (default: 30).")
  private int seconds = 30;

  @Option(
      names = "--seed",
      paramLabel = "S",
      description = "Picks accounts, routes and faults (default: a new one).")
  private long seed = ThreadLocalRandom.current().nextInt(Integer.MAX_VALUE);

  @Option(
      names = "--rate",
      paramLabel = "N",
      description = "Messages a second to offer, in place of 1.5M times the scale.")
  private @Nullable Double rate;

  @Option(
      names = "--shape",
      paramLabel = "SHAPE",
      description = "standard (the default), mesh, groups or lagging.")
  private Shape shape = Shape.STANDARD;

  @Option(
      names = "--lag",
      paramLabel = "SECONDS",
      description = "How late consumers are in the lagging shape (default: 60).")
  private int lagSeconds = 60;

  @Option(
      names = "--payload",
      paramLabel = "SIZES",
      description =
          "standard (200 bytes on average; the default), small (64 bytes) or heavy (heavy-tailed).")
  private Payload payload = Payload.STANDARD;

  @Option(
      names = "--watch-count",
      paramLabel = "N",
      description =
          "How many watches (default: 12 times the scale, and at least 20). Further ones are narrow.")
  private @Nullable Integer watchCount;

  @Option(
      names = "--warm-up",
      paramLabel = "SECONDS",
      description = "Load before the measured time (default: 8, or 3 below scale 0.2).")
  private @Nullable Integer warmUpSeconds;

  Workload toWorkload() {
    requireWithin("--scale", scale, 0.001, 100);
    double offered = rate == null ? Workload.STANDARD_RATE * scale : rate;
    int warmUp = warmUpSeconds != null ? warmUpSeconds : scale < 0.2 ? 3 : 8;
    requireWithin("--rate", offered, 100, 1e9);
    requireWithin("--seconds", seconds, 1, WEEK_SECONDS);
    requireWithin("--warm-up", warmUp, 0, 3600);
    requireWithin("--lag", lagSeconds, 1, 300);
    int watches =
        watchCount != null
            ? watchCount
            : Math.max(STANDARD_WATCHES, (int) Math.round(WATCHES_PER_SCALE * scale));
    int otherWatches = Watches.others(new Topology(scale, shape)).size();
    requireWithin("--watch-count", watches, otherWatches + 1, 2000);
    long lagMillis = shape == Shape.LAGGING ? lagSeconds * 1000L : 0;
    double wanted = Math.min(MAX_PLANTS, Math.max(PLANTS, PLANTS_PER_SECOND * seconds));
    // Only a very small run has too few settlements, which must still be mostly near misses.
    double possible = Workload.settlementsPerSecond(offered) * seconds / 4;
    return new Workload(
        scale,
        offered,
        seed,
        shape,
        payload,
        lagMillis,
        lagMillis + warmUp * 1000L,
        seconds * 1000L,
        (int) Math.min(wanted, possible),
        watches - otherWatches);
  }

  static void requireWithin(String option, double value, double least, double most) {
    if (!(value >= least && value <= most)) {
      throw new BadInputException(option + " must be from " + plain(least) + " to " + plain(most));
    }
  }

  private static String plain(double number) {
    return BigDecimal.valueOf(number).stripTrailingZeros().toPlainString();
  }
}
