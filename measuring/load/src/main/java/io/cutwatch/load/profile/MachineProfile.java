package io.cutwatch.load.profile;

import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Stream;

/**
 * What the debugger did on one machine in the measured time.
 *
 * @param shippers all of the machine's together, by their threads' roles
 */
public record MachineProfile(
    String name,
    double seconds,
    MachineCounters cores,
    List<Node> nodes,
    int shipperCount,
    Map<String, Effort> shippers) {
  /** A node, with its threads by their roles. */
  public record Node(String address, Map<String, Effort> threads, Stacks stacks) {}

  /** One for each machine on which some of the debugger runs. */
  public static List<MachineProfile> joinedByMachine(List<MachineProfile> parts) {
    Map<String, MachineProfile> byName = new LinkedHashMap<>();
    parts.stream()
        .filter(part -> part.shipperCount + part.nodes.size() > 0)
        .forEach(part -> byName.merge(part.name, part, MachineProfile::with));
    return List.copyOf(byName.values());
  }

  private MachineProfile with(MachineProfile other) {
    Map<String, Effort> both = new TreeMap<>(shippers);
    other.shippers.forEach((role, effort) -> both.merge(role, effort, Effort::plus));
    List<Node> all = Stream.concat(nodes.stream(), other.nodes.stream()).toList();
    return new MachineProfile(name, seconds, cores, all, shipperCount + other.shipperCount, both);
  }
}
