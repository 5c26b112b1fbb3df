package io.cutwatch.wire;

import java.util.List;
import java.util.Map;

/**
 * A run's request that its hosts give up the spools of ended processes, so that it can forget them.
 * In each round, a host lists all that have ended, and discards those that it is asked to.
 *
 * @param round 0 if there has been none
 * @param byHost by a host's name, the histories that it has listed, with their whole lengths
 */
public record Clearance(long round, Map<String, List<HistoryLength>> byHost) {
  public static final Clearance NONE = new Clearance(0, Map.of());

  public List<HistoryLength> of(String host) {
    return byHost.getOrDefault(host, List.of());
  }

  /** Without what concerns the others. */
  public Clearance only(String host) {
    return byHost.isEmpty() ? this : new Clearance(round, Map.of(host, of(host)));
  }
}
