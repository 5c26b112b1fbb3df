package io.cutwatch.benchmarks.checker;

/**
 * How a recording's history comes to a checker.
 *
 * @param hosts pages in a tick; 0 if all history is there at once
 * @param batches a tick's pages come in so many groups, and the checker goes through each
 * @param shipmentsPerTick of the recording's own, shorter ticks
 * @param oneLateIn one process in so many ships nothing in the middle half of the run; or 0
 */
record Pace(
    int hosts, int batches, int shipmentsPerTick, boolean watchesAfterwards, int oneLateIn) {
  private static final double TICK_MICROS = 50_000;
  private static final int BATCHES_PER_TICK = 5;

  static Pace named(String name, Recording recording) {
    String[] parts = name.split("-", -1);
    return switch (parts[0]) {
      case "live" -> new Pace(1, 1, 1, false, 0);
      case "scattered" -> new Pace(30, 30, 1, false, 0);
      case "backlog" -> new Pace(0, 0, 1, false, 0);
      case "afterwards" -> new Pace(0, 0, 1, true, 0);
      case "late" -> new Pace(1, 1, 1, false, Integer.parseInt(parts[1]));
      case "hosts" ->
          new Pace(
              Integer.parseInt(parts[1]),
              parts.length > 2 ? Integer.parseInt(parts[2]) : BATCHES_PER_TICK,
              (int) Math.max(1, TICK_MICROS / recording.shipmentMicros()),
              false,
              0);
      default -> throw new IllegalArgumentException("no pace is named " + name);
    };
  }
}
