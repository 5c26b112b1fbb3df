package io.cutwatch.load.tidewater;

import java.util.List;
import java.util.stream.IntStream;

/**
 * The service's processes and their connections. A process is a number: the gateways come first,
 * then routers, replicas and coordinators.
 *
 * <p>A <em>region</em> has at most 600 processes and its own accounts, so that a process has about
 * as many peers at any scale. Receipts cross between regions, except in the {@link Shape#GROUPS}
 * shape, whose regions are small and apart. From four regions up, they pair off into
 * <em>zones</em>, which a process's name ends with so that a watch can select one.
 */
@SuppressWarnings("EnumOrdinal") // The order of the jobs is the order of the processes.
public final class Topology {
  static final int REPLICAS_PER_SHARD = 3;
  private static final int REGIONS_PER_ZONE = 2;
  private static final int COORDINATORS_PER_REPLICA = 8;
  private static final int GATEWAYS_PER_COORDINATOR = 30;
  private static final int FOREIGN_GATEWAYS_PER_COORDINATOR = 6;

  /** What a process does. */
  enum Job {
    GATEWAY,
    ROUTER,
    REPLICA,
    COORDINATOR
  }

  private static final Job[] JOBS = Job.values();

  private final Shape shape;
  private final int regions;
  private final int[] perRegion;
  private final int[] first = new int[Job.values().length + 1];

  public Topology(double scale, Shape shape) {
    this.shape = shape;
    regions =
        (int) (shape == Shape.GROUPS ? Math.max(2, Math.round(10 * scale)) : Math.ceil(scale));
    double share = scale / regions;
    perRegion =
        new int[] {
          atLeast(2, 120 * share),
          atLeast(1, 60 * share),
          atLeast(1, 120 * share) * REPLICAS_PER_SHARD,
          atLeast(2, 60 * share)
        };
    for (int job = 0; job < perRegion.length; job++) {
      first[job + 1] = first[job] + regions * perRegion[job];
    }
  }

  private static int atLeast(int least, double wanted) {
    return (int) Math.max(least, Math.round(wanted));
  }

  public int processes() {
    return first[perRegion.length];
  }

  public List<String> roster() {
    return IntStream.range(0, processes()).mapToObj(this::name).toList();
  }

  public String name(int process) {
    return shortName(process) + zoneSuffix(zone(process));
  }

  String zoneSuffix(int zone) {
    return zones() == 1 ? "" : "-zone" + zone;
  }

  private String shortName(int process) {
    int ordinal = ordinal(process);
    return switch (job(process)) {
      case GATEWAY -> "gateway-" + ordinal;
      case ROUTER -> "router-" + ordinal;
      case REPLICA -> "replica-" + shardOf(process) + "abc".charAt(ordinal % REPLICAS_PER_SHARD);
      case COORDINATOR -> "coordinator-" + ordinal;
    };
  }

  public int regions() {
    return regions;
  }

  int zones() {
    return shape == Shape.GROUPS ? 1 : Math.max(1, regions / REGIONS_PER_ZONE);
  }

  /** The last zone takes an odd region. */
  int zone(int process) {
    return Math.min(zones() - 1, region(process) / REGIONS_PER_ZONE);
  }

  int firstRegion(int zone) {
    return zone * REGIONS_PER_ZONE;
  }

  /** Whether this is the service at more than its standard size. */
  boolean isEnlarged() {
    return shape != Shape.GROUPS && regions > 1;
  }

  int count(Job job) {
    return regions * perRegion(job);
  }

  int perRegion(Job job) {
    return perRegion[job.ordinal()];
  }

  Job job(int process) {
    for (Job job : JOBS) {
      if (process < first[job.ordinal() + 1]) {
        return job;
      }
    }
    throw new IllegalArgumentException("there is no process " + process);
  }

  /** The place of a process among all that have its job. */
  int ordinal(int process) {
    return process - first[job(process).ordinal()];
  }

  int process(Job job, int ordinal) {
    return first[job.ordinal()] + ordinal;
  }

  int process(Job job, int region, int ordinalInRegion) {
    return process(job, region * perRegion(job) + ordinalInRegion);
  }

  public int region(int process) {
    return ordinal(process) / perRegion(job(process));
  }

  int shards() {
    return regions * shardsPerRegion();
  }

  int shardsPerRegion() {
    return perRegion(Job.REPLICA) / REPLICAS_PER_SHARD;
  }

  int shardOf(int replica) {
    return ordinal(replica) / REPLICAS_PER_SHARD;
  }

  int replica(int shard, int place) {
    return process(Job.REPLICA, shard * REPLICAS_PER_SHARD + place);
  }

  /** The router through which a shard's leadership, and the locks of its accounts, change hands. */
  int routerOf(int shard) {
    int inRegion = shard % shardsPerRegion() % perRegion(Job.ROUTER);
    return process(Job.ROUTER, shard / shardsPerRegion(), inRegion);
  }

  /** The processes to which this one has a connection, in order. */
  public int[] peers(int process) {
    return IntStream.range(0, processes()).filter(peer -> linked(process, peer)).toArray();
  }

  /** Whether two processes have a connection. It carries messages both ways. */
  boolean linked(int one, int other) {
    int low = Math.min(one, other);
    int high = Math.max(one, other);
    if (low == high) {
      return false;
    }
    if (shape == Shape.MESH) {
      return true;
    }
    if (region(low) != region(high)) {
      return shape != Shape.GROUPS
          && carriesReceipts(low, high)
          && isPayee(low, high, count(Job.GATEWAY) / FOREIGN_GATEWAYS_PER_COORDINATOR);
    }
    return switch (job(high)) {
      case GATEWAY -> false;
      case ROUTER -> job(low) == Job.GATEWAY;
      case REPLICA ->
          low == routerOf(shardOf(high))
              || (job(low) == Job.REPLICA && shardOf(low) == shardOf(high));
      case COORDINATOR ->
          switch (job(low)) {
            case GATEWAY -> isPayee(low, high, perRegion(Job.GATEWAY) / GATEWAYS_PER_COORDINATOR);
            case ROUTER -> true;
            case REPLICA -> reportsTo(low, high);
            case COORDINATOR -> false;
          };
    };
  }

  /** Whether the messages between two processes may wait long to be consumed. */
  boolean lags(int one, int other) {
    return shape == Shape.LAGGING && carriesReceipts(Math.min(one, other), Math.max(one, other));
  }

  private boolean carriesReceipts(int low, int high) {
    return job(low) == Job.GATEWAY && job(high) == Job.COORDINATOR;
  }

  private boolean isPayee(int gateway, int coordinator, int stride) {
    return (ordinal(gateway) + ordinal(coordinator)) % Math.max(1, stride) == 0;
  }

  private boolean reportsTo(int replica, int coordinator) {
    int distance = ordinal(coordinator) - ordinal(replica) * COORDINATORS_PER_REPLICA;
    return Math.floorMod(distance, perRegion(Job.COORDINATOR)) < COORDINATORS_PER_REPLICA;
  }
}
