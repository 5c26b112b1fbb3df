package io.cutwatch.benchmarks.checker;

import org.jspecify.annotations.Nullable;

/**
 * How a recording's history comes to a checker.
 *
 * @param hosts pages in a tick; 0 if all history is there at once
 * @param batches a tick's pages come in so many groups, and the checker goes through each
 * @param shipmentsPerTick of the recording's own, shorter ticks
 * @param oneLateIn one process in so many ships nothing in the middle half of the run; or 0
 * @param outage if there is one, history comes by the clock, and does not wait for the checker
 */
record Pace(
    int hosts,
    int batches,
    int shipmentsPerTick,
    boolean watchesAfterwards,
    int oneLateIn,
    @Nullable Outage outage) {
  private static final double TICK_MICROS = 50_000;
  private static final int BATCHES_PER_TICK = 5;

  static Pace named(String name, Recording recording) {
    String[] parts = name.split("-", -1);
    return switch (parts[0]) {
      case "live" -> new Pace(1, 1, 1, false, 0, null);
      case "scattered" -> new Pace(30, 30, 1, false, 0, null);
      case "backlog" -> new Pace(0, 0, 1, false, 0, null);
      case "afterwards" -> new Pace(0, 0, 1, true, 0, null);
      case "late" -> new Pace(1, 1, 1, false, Integer.parseInt(parts[1]), null);
      case "outage" ->
          new Pace(
              1,
              1,
              1,
              false,
              0,
              new Outage(recording, Integer.parseInt(parts[1]), Integer.parseInt(parts[2])));
      case "hosts" ->
          new Pace(
              Integer.parseInt(parts[1]),
              parts.length > 2 ? Integer.parseInt(parts[2]) : BATCHES_PER_TICK,
              (int) Math.max(1, TICK_MICROS / recording.shipmentMicros()),
              false,
              0,
              null);
      default -> throw new IllegalArgumentException("no pace is named " + name);
    };
  }
}
