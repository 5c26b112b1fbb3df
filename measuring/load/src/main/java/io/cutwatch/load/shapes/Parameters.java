package io.cutwatch.load.shapes;

import io.cutwatch.load.tidewater.Shape;
import io.cutwatch.load.tidewater.Workload;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.SplittableRandom;

/** What the seed decides about a shape. A shape draws only those that bear on it. */
final class Parameters {
  /** How many processes of its cell a process sends requests to. */
  final int peers;

  /** How many messages a request is, in a chain. */
  final int requestHops;

  /** The share of requests and grants that ignore cells and peers. */
  final int anywherePercent;

  final int keysPerManager;
  final int maxHoldMillis;
  final int holderPercent;
  final int relaysPerCell;
  final int maxQueueMillis;
  final int batchMillis;

  /** 0 for keys that are numbers. */
  final int keyChars;

  /** The share of grants whose keys rest for the workload's lag. */
  final int restingPercent;

  final int groupsPerCell;
  final int maxReaders;
  final int writerPercent;

  /** The share of grants that are a group's permits. */
  final int permitPercent;

  final int teamSize;

  /** Which second of every ten is the burst. */
  final int burstSecond;

  final int leasesPerManager;
  final int maxLeaseSeconds;
  final int stormSeconds;

  /** The share of a new key's grants that are followed by another. */
  final int retryPercent;

  private final SplittableRandom random;
  private final Map<String, Integer> drawn = new LinkedHashMap<>();

  Parameters(Workload workload, int cellSize) {
    random = new SplittableRandom(workload.seed());
    Shape shape = workload.shape();
    boolean queued = shape == Shape.QUEUED;
    boolean brokered = shape == Shape.BROKERED;
    boolean quorums = shape == Shape.QUORUMS;
    boolean cells = shape == Shape.CELLS;
    boolean fleet = shape == Shape.FLEET;
    peers = quorums ? 0 : cells ? cellSize : draw("peers", 20, 60);
    requestHops = quorums ? 0 : brokered ? 2 : draw("request_hops", 3, 6);
    anywherePercent =
        cells ? 20 : fleet || workload.scale() > 1 ? draw("anywhere_percent", 2, 5) : 0;
    keysPerManager = (brokered ? 5 : 1) * draw("keys_per_manager", 2_000, 5_000);
    drawn.put("keys_per_manager", keysPerManager);
    maxHoldMillis = draw("max_hold_ms", 10, 40);
    holderPercent =
        switch (shape) {
          case QUORUMS -> 100;
          case CHURNING -> 50;
          case FLEET -> 60;
          default -> draw("holder_percent", 30, 50);
        };
    int relays = brokered ? draw("hubs", 3, 6) : queued ? draw("relays", 60, 150) : 0;
    relaysPerCell = brokered ? relays : relays * cellSize / 600;
    drawn.replace("relays", relaysPerCell);
    maxQueueMillis = queued ? draw("max_queue_ms", 15, 50) : 0;
    batchMillis = queued ? draw("batch_ms", 20, 60) : 0;
    keyChars = queued ? draw("key_chars", 60, 120) : 0;
    restingPercent = queued ? draw("resting_percent", 20, 40) : 0;
    groupsPerCell = quorums ? draw("groups", cellSize / 3, 2 * cellSize / 3) : 0;
    maxReaders = quorums ? draw("max_readers", 12, 40) : fleet ? draw("max_readers", 2, 4) : 0;
    writerPercent = quorums || fleet ? draw("writer_percent", 30, 50) : 100;
    permitPercent = quorums ? draw("permit_percent", 10, 15) : 0;
    teamSize = fleet ? draw("team_size", 42, 46) : 0;
    burstSecond = fleet ? draw("burst_second", 0, Bursts.PERIOD_SECONDS - 1) : 0;
    leasesPerManager = fleet ? draw("leases_per_manager", 200, 500) : 0;
    maxLeaseSeconds = fleet ? draw("max_lease_s", 4, 10) : 0;
    stormSeconds = fleet ? draw("storm_s", 7, 15) : 0;
    retryPercent = fleet ? draw("retry_percent", 5, 20) : 0;
  }

  private int draw(String name, int least, int most) {
    int value = random.nextInt(least, most + 1);
    drawn.put(name, value);
    return value;
  }

  Map<String, Integer> drawn() {
    return Collections.unmodifiableMap(drawn);
  }
}
