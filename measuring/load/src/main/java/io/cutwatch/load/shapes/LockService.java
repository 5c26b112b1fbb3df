package io.cutwatch.load.shapes;

import io.cutwatch.load.tidewater.Endpoint;
import io.cutwatch.load.tidewater.Kind;
import io.cutwatch.load.tidewater.Layout;
import io.cutwatch.load.tidewater.Plants;
import io.cutwatch.load.tidewater.Program;
import io.cutwatch.load.tidewater.Shape;
import io.cutwatch.load.tidewater.Workload;
import java.util.Map;
import java.util.SplittableRandom;
import org.jspecify.annotations.Nullable;

/**
 * A service of requests and locks, which takes the shapes that the standard one cannot. A lock
 * passes from its holder to its manager and on to the next holder, so every hand-off is a near
 * miss.
 */
final class LockService implements Layout {
  private static final long LEAST_LAG_MICROS = 100_000;

  /** A leg of a queued hand-off passes 1 to 3 relays, so a whole one takes 4 to 8 hops. */
  private static final int MAX_RELAYS = 3;

  private static final long BETWEEN_ZONES_MICROS = 1_000;

  final Workload workload;
  final Cells cells;
  final Parameters parameters;
  final LockWatches watches;

  final @Nullable Fleet fleet;
  private final long[] lagMicros;

  LockService(Workload workload) {
    this.workload = workload;
    cells = new Cells(workload);
    parameters = cells.parameters;
    watches = new LockWatches(workload, cells);
    fleet = workload.shape() == Shape.FLEET ? new Fleet(workload, cells) : null;
    lagMicros = new long[cells.processes()];
    if (workload.shape() == Shape.BROKERED) {
      SplittableRandom random = workload.randomOf(-1);
      double range = workload.lagMillis() * 1000.0 / LEAST_LAG_MICROS;
      for (int process = 0; process < lagMicros.length; process++) {
        double lag = LEAST_LAG_MICROS * Math.pow(range, random.nextDouble());
        lagMicros[process] = cells.isHub(process) ? 0 : (long) lag;
      }
    }
  }

  /** Each grant raises a keyed flag and lowers it. */
  double grantsPerSecond() {
    return Workload.settlementsPerSecond(workload.rate());
  }

  /** What is left of the rate after the locks' own messages. */
  double requestMessagesPerSecond() {
    int messagesPerGrant =
        switch (workload.shape()) {
          case QUEUED -> 2 + 1 + MAX_RELAYS;
          case BROKERED -> 4;
          default -> 2;
        };
    double otherGrants = fleet == null ? 0 : fleet.otherGrantsPerSecond();
    return workload.rate() - messagesPerGrant * (grantsPerSecond() + otherGrants);
  }

  Pace pace(double meanPerSecond, SplittableRandom random) {
    return fleet == null
        ? new Pace(meanPerSecond, random)
        : new Pace(meanPerSecond, fleet.bursts, random);
  }

  /** When an ordinary grant is given back. */
  long releaseMicros(int flag, long nowMicros, SplittableRandom random) {
    return fleet != null && Fleet.isHeldLong(flag)
        ? fleet.releaseMicros(flag, nowMicros, random)
        : nowMicros + random.nextLong(parameters.maxHoldMillis * 1000L);
  }

  @Override
  public int burstFactor() {
    return fleet == null ? 1 : Bursts.FACTOR;
  }

  /** How many relays a message is to pass. */
  int relays(Kind kind, SplittableRandom random) {
    return switch (workload.shape()) {
      case QUEUED -> kind.bulk ? 0 : random.nextInt(1, MAX_RELAYS + 1);
      case BROKERED -> 1;
      default -> 0;
    };
  }

  @Override
  public int processes() {
    return cells.processes();
  }

  @Override
  public String name(int process) {
    return cells.name(process, 0);
  }

  @Override
  public boolean grows() {
    return workload.shape() == Shape.CHURNING;
  }

  @Override
  public int regions() {
    return cells.count;
  }

  @Override
  public int region(int process) {
    return cells.cell(process);
  }

  @Override
  public Map<String, String> watches() {
    return fleet == null ? watches.all() : new FleetWatches(workload, cells, fleet, watches).all();
  }

  @Override
  public Map<String, Integer> parameters() {
    return parameters.drawn();
  }

  @Override
  public Plants plants() {
    return fleet == null ? watches : new FleetWatches(workload, cells, fleet, watches);
  }

  @Override
  public long lagMicros(int from, int to) {
    return fleet != null && region(from) != region(to) ? BETWEEN_ZONES_MICROS : lagMicros[to];
  }

  @Override
  public Program program(Endpoint endpoint) {
    return new LockProcess(this, endpoint);
  }
}
