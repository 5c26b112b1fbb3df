package io.cutwatch.load.tidewater;

import io.cutwatch.load.tidewater.Topology.Job;
import java.util.LinkedHashMap;
import java.util.Map;

/** The service's flags, and the watches on them. Only three of the watches ever hold. */
public final class Watches {
  /** The narrow watch that the planted split brain matches. */
  public static final String SPLIT_BRAIN = "split-brain";

  /** The watch over all shards that the planted split brain matches. */
  public static final String TWO_LEADERS = "two-leaders";

  /** The watch that planted locks match. */
  public static final String DOUBLE_LOCK = "double-lock";

  public static final int SPLIT_SHARD = 0;

  static final String LEADER = "leader";
  static final String CATCHING_UP = "catching-up";
  static final String LOCK = "lock";
  static final String AUDITING = "auditing";
  static final String LEASE = "lease";
  static final String IDLE = "idle";
  static final String FLUSHING = "flushing";

  private Watches() {}

  /** Each watch's condition, by its name. */
  public static Map<String, String> of(Workload workload) {
    Topology topology = new Topology(workload.scale(), workload.shape());
    Map<String, String> watches = new LinkedHashMap<>();
    for (int watch = 0; watch < workload.narrowWatches(); watch++) {
      watches.put(watch == 0 ? SPLIT_BRAIN : SPLIT_BRAIN + "-" + watch, narrow(topology, watch));
    }
    watches.putAll(others(topology));
    return watches;
  }

  /** The watches that there are besides the narrow ones. */
  public static Map<String, String> others(Topology topology) {
    Map<String, String> watches = new LinkedHashMap<>();
    watches.put(TWO_LEADERS, "leader[$shard]@$a AND leader[$shard]@$b");
    watches.put("early-successor", "leader[$shard]@$a AND catching-up[$shard]@$b");
    watches.put("all-idle", "ALL idle@*");
    for (int zone = 0; zone < topology.zones(); zone++) {
      String suffix = topology.zoneSuffix(zone);
      watches.put("all-flushing" + suffix, "ALL flushing@*" + suffix);
    }
    watches.put(DOUBLE_LOCK, "lock[$account]@$a AND lock[$account]@$b");
    if (topology.isEnlarged()) {
      watches.put("audit-under-lock", "auditing[$account]@$a AND lock[$account]@$b");
    }
    watches.put(
        "lease-clash",
        "lease@%s AND lease@%s WITHIN 50ms"
            .formatted(
                topology.name(topology.process(Job.GATEWAY, 0)),
                topology.name(topology.process(Job.GATEWAY, 1))));
    return watches;
  }

  /** The process that a soak may pause: one that the second narrow watch names. */
  public static int pausable(Topology topology) {
    return topology.replica(narrowShard(topology, 1), 1);
  }

  static String handoffFlag(int watch) {
    return watch == 0 ? "handoff" : "handoff-" + watch;
  }

  static int handoffCoordinator(Topology topology, int watch) {
    return topology.process(
        Job.COORDINATOR, spread(topology, watch, topology.perRegion(Job.COORDINATOR)));
  }

  private static int narrowShard(Topology topology, int watch) {
    return spread(topology, watch, topology.shardsPerRegion());
  }

  /** Deals narrow watches out to the regions in turn. */
  private static int spread(Topology topology, int watch, int perRegion) {
    return watch % topology.regions() * perRegion + watch / topology.regions() % perRegion;
  }

  /** Only the first names both of the replicas a and b, which are the ones that usurp. */
  private static String narrow(Topology topology, int watch) {
    int shard = narrowShard(topology, watch);
    return String.join(
        " AND ",
        leads(topology, shard, watch % 2),
        leads(topology, shard, watch == 0 ? 1 : 2),
        "NOT " + handoffFlag(watch) + "@" + topology.name(handoffCoordinator(topology, watch)));
  }

  private static String leads(Topology topology, int shard, int place) {
    return LEADER + "[" + shard + "]@" + topology.name(topology.replica(shard, place));
  }
}
