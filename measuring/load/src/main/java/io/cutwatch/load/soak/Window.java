package io.cutwatch.load.soak;

import io.cutwatch.load.rig.Usage;
import io.cutwatch.load.tidewater.Counter;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;

/** The rates between two snapshots. */
public record Window(Snapshot from, Snapshot to) {
  public double perSecond(Counter counter) {
    return (to.service().count(counter) - from.service().count(counter)) / serviceSeconds();
  }

  double perMessage(Counter counter) {
    return perSecond(counter) / perSecond(Counter.DELIVERED);
  }

  double serviceCores() {
    return perSecond(Counter.CPU_MICROS) / 1e6;
  }

  /** The cores that each node kept busy, and the shippers together. */
  Map<String, Double> debuggerCoresByPart() {
    Map<String, Double> cores = new TreeMap<>();
    nodeCores().forEach((node, busy) -> cores.put("node " + node, busy));
    cores.put("shippers", sum(cores(from.debugger().shippers(), to.debugger().shippers())));
    return cores;
  }

  double busiestNodeCores() {
    return nodeCores().values().stream().max(Double::compare).orElse(Double.NaN);
  }

  double meanNodeCores() {
    return sum(nodeCores()) / nodeCores().size();
  }

  private Map<String, Double> nodeCores() {
    return cores(from.debugger().nodes(), to.debugger().nodes());
  }

  double debuggerCores() {
    return sum(debuggerCoresByPart());
  }

  /** The debugger's bytes on the wire for each of the service's own, by what they are for. */
  Map<String, Double> trafficShareByPart() {
    double payload = perSecond(Counter.PAYLOAD_BYTES);
    Map<String, Double> shares = new TreeMap<>();
    shares.put("stamps", perSecond(Counter.STAMP_BYTES) / payload);
    addWireBytes(to.debugger(), 1 / debuggerSeconds() / payload, shares);
    addWireBytes(from.debugger(), -1 / debuggerSeconds() / payload, shares);
    return shares;
  }

  double trafficShare() {
    return sum(trafficShareByPart());
  }

  private Map<String, Double> cores(Map<String, Usage.Part> before, Map<String, Usage.Part> after) {
    Map<String, Double> cores = new TreeMap<>();
    after.forEach(
        (name, part) -> {
          long micros = part.cpuMicros() - Objects.requireNonNull(before.get(name)).cpuMicros();
          cores.put(name, micros / 1e6 / debuggerSeconds());
        });
    return cores;
  }

  private static void addWireBytes(Usage usage, double weight, Map<String, Double> sums) {
    for (Usage.Part node : usage.nodes().values()) {
      node.wireBytes()
          .forEach((purpose, bytes) -> sums.merge(purpose, bytes * weight, Double::sum));
    }
  }

  /** Whether the service and the debugger were read over about the same stretch of time. */
  boolean isAligned() {
    return Math.abs(serviceSeconds() / debuggerSeconds() - 1) < 0.1;
  }

  private double serviceSeconds() {
    return (to.service().micros() - from.service().micros()) / 1e6;
  }

  private double debuggerSeconds() {
    return (to.debugger().micros() - from.debugger().micros()) / 1e6;
  }

  private static double sum(Map<String, Double> parts) {
    return parts.values().stream().mapToDouble(Double::doubleValue).sum();
  }
}
