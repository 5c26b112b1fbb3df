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

/**
 * A service of requests and locks, which takes the shapes that the standard one cannot. A lock
 * passes from its holder to its manager and on to the next holder, so every hand-off is a near
 * miss.
 */
final class LockService implements Layout {
  private static final long LEAST_LAG_MICROS = 100_000;

  /** A leg of a queued hand-off passes 1 to 3 relays, so a whole one takes 4 to 8 hops. */
  private static final int MAX_RELAYS = 3;

  final Workload workload;
  final Cells cells;
  final Parameters parameters;
  final LockWatches watches;

  private final long[] lagMicros;

  LockService(Workload workload) {
    this.workload = workload;
    cells = new Cells(workload);
    parameters = cells.parameters;
    watches = new LockWatches(workload, cells);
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
    return workload.rate() - messagesPerGrant * grantsPerSecond();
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
    return watches.all();
  }

  @Override
  public Map<String, Integer> parameters() {
    return parameters.drawn();
  }

  @Override
  public Plants plants() {
    return watches;
  }

  @Override
  public long lagMicros(int from, int to) {
    return lagMicros[to];
  }

  @Override
  public Program program(Endpoint endpoint) {
    return new LockProcess(this, endpoint);
  }
}
