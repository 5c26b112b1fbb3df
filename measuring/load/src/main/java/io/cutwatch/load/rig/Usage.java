package io.cutwatch.load.rig;

import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/**
 * What the debugger's processes have used, by the OS's account.
 *
 * @param nodes by address
 * @param shippers by host
 */
public record Usage(long micros, Map<String, Part> nodes, Map<String, Part> shippers) {
  /**
   * A node or shipper, through all of its restarts.
   *
   * @param wireBytes both ways over the connections that it has accepted, by what they are for
   */
  public record Part(
      long cpuMicros, long residentBytes, long peakResidentBytes, Map<String, Long> wireBytes) {
    static final Part NOTHING = new Part(0, 0, 0, Map.of());

    /** Adds what was used between two readings. A count that fell has started again from 0. */
    Part plusGrowth(Part before, Part now) {
      Map<String, Long> bytes = new TreeMap<>(wireBytes);
      now.wireBytes.forEach(
          (purpose, count) ->
              bytes.merge(
                  purpose, growth(before.wireBytes.getOrDefault(purpose, 0L), count), Long::sum));
      return new Part(
          cpuMicros + growth(before.cpuMicros, now.cpuMicros),
          now.residentBytes,
          Math.max(peakResidentBytes, now.peakResidentBytes),
          bytes);
    }

    Part withNothingResident() {
      return new Part(cpuMicros, 0, peakResidentBytes, wireBytes);
    }

    private static long growth(long before, long now) {
      return now < before ? now : now - before;
    }
  }

  /** The time is that of the first. A node that two hosts see counts once. */
  static Usage merge(List<Usage> hosts) {
    Usage all = new Usage(hosts.get(0).micros, new TreeMap<>(), new TreeMap<>());
    for (Usage host : hosts) {
      host.nodes.forEach(all.nodes::putIfAbsent);
      all.shippers.putAll(host.shippers);
    }
    return all;
  }
}
