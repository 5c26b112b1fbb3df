package io.cutwatch.load;

import io.cutwatch.load.shapes.Layouts;
import io.cutwatch.load.tidewater.Payload;
import io.cutwatch.load.tidewater.Shape;
import io.cutwatch.load.tidewater.Transport;
import io.cutwatch.load.tidewater.Workload;
import io.cutwatch.model.BadInputException;
import java.math.BigDecimal;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.ThreadLocalRandom;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The options of {@code soak} that decide what the service does. */
final class WorkloadOptions {
  private static final int WEEK_SECONDS = 7 * 24 * 3600;
  private static final int STANDARD_WATCHES = 20;
  private static final int WATCHES_PER_SCALE = 12;
  private static final int FLEET_WATCHES = 1_000;
  private static final int PLANTS = 1_200;
  private static final int PLANTS_PER_SECOND = 10;

  /** A quarter of a region's accounts, so that an unplanted one soon turns up. */
  private static final int MAX_PLANTS = 50_000;

  /** A thousand detections a second at the standard rate. */
  private static final int GRANTS_PER_BUG = 50;

  /** Cells default to 10,000 processes and 5M messages a second. */
  private static final double CELLS_SCALE = 10_000 / 600.0;

  private static final double CELLS_RATE = 300_000;
  private static final Set<Shape> LAGGED = Set.of(Shape.LAGGING, Shape.QUEUED, Shape.BROKERED);

  @Option(
      names = "--scale",
      paramLabel = "X",
      description =
          "Multiplies processes and rates. 1, the default, is 600 processes and 1.5M messages/s.")
  private @Nullable Double givenScale;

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
      description =
          "standard (the default), mesh, groups or lagging; in memory only: queued, brokered, quorums, churning, buggy, cells or fleet.")
  private Shape shape = Shape.STANDARD;

  @Option(
      names = "--lag",
      paramLabel = "SECONDS",
      description =
          "How late consumers are in the lagging shape, or how long keys rest in queued (default: 60); the longest lag in brokered (default: 5).")
  private @Nullable Integer givenLagSeconds;

  @Option(
      names = "--transport",
      paramLabel = "KIND",
      description =
          "How the service's own messages travel: sockets (the default, if the shape has it), or memory, which is far cheaper.")
  private @Nullable Transport givenTransport;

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
          "How many watches (default: 12 times the scale, and at least 20; 1,000 for a fleet). Further ones are narrow.")
  private @Nullable Integer watchCount;

  @Option(
      names = "--warm-up",
      paramLabel = "SECONDS",
      description = "Load before the measured time (default: 8, or 3 below scale 0.2).")
  private @Nullable Integer warmUpSeconds;

  Workload toWorkload() {
    boolean cells = shape == Shape.CELLS;
    double scale = Objects.requireNonNullElse(givenScale, cells ? CELLS_SCALE : 1);
    requireWithin("--scale", scale, 0.001, 100);
    double offered = rate != null ? rate : (cells ? CELLS_RATE : Workload.STANDARD_RATE) * scale;
    int lagSeconds = Objects.requireNonNullElse(givenLagSeconds, shape == Shape.BROKERED ? 5 : 60);
    int warmUp = warmUpSeconds != null ? warmUpSeconds : scale < 0.2 ? 3 : 8;
    requireWithin("--rate", offered, 100, 1e9);
    requireWithin("--seconds", seconds, 1, WEEK_SECONDS);
    requireWithin("--warm-up", warmUp, 0, 3600);
    requireWithin("--lag", lagSeconds, 1, 300);
    double usualWatches =
        shape == Shape.FLEET ? FLEET_WATCHES * Math.min(1, scale) : WATCHES_PER_SCALE * scale;
    int watches =
        Objects.requireNonNullElse(
            watchCount, Math.max(STANDARD_WATCHES, (int) Math.round(usualWatches)));
    int otherWatches = Layouts.broadWatches(scale, shape);
    requireWithin("--watch-count", watches, otherWatches + 1, 2000);
    long lagMillis = LAGGED.contains(shape) ? lagSeconds * 1000L : 0;
    // A brokered request is under way for two lags.
    long settlingMillis = shape == Shape.BROKERED ? 2 * lagMillis : lagMillis;
    double wanted = Math.min(MAX_PLANTS, Math.max(PLANTS, PLANTS_PER_SECOND * seconds));
    if (shape == Shape.BUGGY) {
      wanted = Workload.settlementsPerSecond(offered) * seconds / GRANTS_PER_BUG;
    }
    // Only a very small run has too few settlements, which must still be mostly near misses.
    double possible = Workload.settlementsPerSecond(offered) * seconds / 4;
    return new Workload(
        scale,
        offered,
        seed,
        shape,
        payload,
        lagMillis,
        settlingMillis + warmUp * 1000L,
        seconds * 1000L,
        (int) Math.min(wanted, possible),
        watches - otherWatches,
        transport(),
        false);
  }

  private Transport transport() {
    if (shape.isTidewater()) {
      return Objects.requireNonNullElse(givenTransport, Transport.SOCKETS);
    }
    if (givenTransport == Transport.SOCKETS) {
      throw new BadInputException("this --shape runs only with --transport memory");
    }
    return Transport.MEMORY;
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
