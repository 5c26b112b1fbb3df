package io.cutwatch.shipper;

import static io.cutwatch.wire.Message.Hints.SHORTEST_TICK_MILLIS;

import io.cutwatch.wire.Address;
import io.cutwatch.wire.Clock;
import io.cutwatch.wire.ClusterView;
import io.cutwatch.wire.ClusterView.RunState;
import io.cutwatch.wire.HostRequest;
import io.cutwatch.wire.Link;
import io.cutwatch.wire.Message;
import io.cutwatch.wire.Placement;
import java.io.IOException;
import java.nio.file.AccessDeniedException;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * The logic of a shipper. It does no I/O of its own, starts no thread, and keeps nothing that a
 * successor cannot learn from the spools and the stores. All calls come from one thread.
 */
public final class Dispatcher {
  /**
   * The world, as a shipper sees it.
   *
   * @param streamNumbers random, since no two streams may share a number
   * @param windowBytes the most memory for pages that are not yet confirmed
   * @param endedKept so many ended histories of a run stay open, so that a quick restart is seen at
   *     once
   */
  public record Environment(
      Clock clock,
      Spools spools,
      Link.Dialer dialer,
      LongSupplier streamNumbers,
      int windowBytes,
      int endedKept) {}

  private interface SpoolWork {
    void run() throws IOException;
  }

  private static final long IDLE_TICK_MILLIS = 50;
  private static final long TICKS_PER_UPKEEP = 10;

  private static final long REPORT_MILLIS = 1_000;
  private static final long MIN_PROCESS_CHECK_MILLIS = 100;
  private static final int PROCESS_CHECKS_PER_MILLI = 4;

  final String host;
  final Clock clock;
  final Requests requests;
  final Warnings warnings;
  final Streams streams;

  private final @Nullable String onlyRun;
  private final Spools spools;
  private final int endedKept;
  private final Warnings spoolTrouble;
  private final Router router;
  private final Map<String, RunShipping> runs = new LinkedHashMap<>();
  private final Set<String> foreignRuns = new HashSet<>();
  private @Nullable String cluster;
  private @Nullable ClusterView view;
  private Map<String, ClusterView.Run> knownRuns = Map.of();
  private Placement placement = new Placement(List.of());
  private boolean routed;
  private boolean viewHandled;
  private boolean registered;
  private boolean retiring;
  private boolean leaving;
  private boolean retired;
  private long tickMillis = SHORTEST_TICK_MILLIS;
  private long lagMicros;
  private long lastLazyTurn;
  private long upkeepAtMillis;

  private long reportAtMillis;
  private long processCheckAtMillis;

  /** The arguments are as in {@link ShipperConfig}. */
  public Dispatcher(
      String host, List<Address> stores, @Nullable String onlyRun, Environment world) {
    this.host = host;
    this.onlyRun = onlyRun;
    clock = world.clock();
    spools = world.spools();
    endedKept = world.endedKept();
    spoolTrouble = new Warnings(clock);
    requests = new Requests(clock);
    warnings = new Warnings(clock);
    streams = new Streams(world.streamNumbers(), world.windowBytes(), spoolTrouble);
    router = new Router(this, world.dialer(), stores);
  }

  /**
   * Sends each store one frame, or more if it is behind, and does whatever else is due. Ticks fall
   * on round times of a store's clock, so that stores and checkers get those of all hosts together.
   *
   * @return the milliseconds until it should be called again
   */
  public long tick() {
    long now = clock.millis();
    boolean upkeep = now >= upkeepAtMillis;
    if (upkeep || !viewHandled) {
      attempt(() -> findRuns(!viewHandled));
      viewHandled = true;
    }
    runs.values().forEach(run -> attempt(() -> run.discover(false)));
    long wallMillis = Math.round(arrivalMillis() / tickMillis) * tickMillis;
    ship(wallMillis);
    boolean checked = now >= processCheckAtMillis;
    if (checked) {
      checkProcesses(now);
    }
    runs.forEach(
        (name, run) -> {
          if (isFinished(name)) {
            attempt(run::finish);
          } else {
            attempt(() -> run.archive(checked));
          }
        });
    if (upkeep) {
      upkeep(now);
    }
    requests.send(router.links());
    boolean idle = view != null && requests.isEmpty();
    for (RunShipping run : runs.values()) {
      idle &= run.isDone();
    }
    long untilNextMillis = wallMillis + tickMillis - Math.round(arrivalMillis());
    return idle ? IDLE_TICK_MILLIS : Math.max(1, Math.min(2 * tickMillis, untilNextMillis));
  }

  /** The time by a store's wall clock at which a page sent now would reach it. */
  private double arrivalMillis() {
    return (clock.wallMicros() + lagMicros) / 1e3;
  }

  private void ship(long wallMillis) {
    if (!routed) {
      routed = true;
      router.route(placement, streams.all());
    }
    streams.write(clock);
    long lazyTurn = wallMillis / Message.Hints.LAZY_MILLIS;
    for (StreamWriter stream : streams.all()) {
      stream.send(lazyTurn != lastLazyTurn);
    }
    lastLazyTurn = lazyTurn;
    router.links().forEach(StoreLink::flush);
  }

  private void upkeep(long now) {
    upkeepAtMillis = now + TICKS_PER_UPKEEP * tickMillis;
    router.connect();
    if (streams.removeDone() || router.isOutdated()) {
      routeSoon();
    }
    tickMillis = SHORTEST_TICK_MILLIS;
    for (StoreLink link : router.links()) {
      tickMillis = Math.max(tickMillis, link.hints().tickMillis());
    }
    lagMicros = router.lagMicros(placement);
    if (now >= reportAtMillis) {
      reportAtMillis = now + REPORT_MILLIS;
      reportSpoolUse();
    }
    if (retiring && !leaving && view != null && requests.isEmpty()) {
      attempt(this::tryToRetire);
    }
  }

  private void checkProcesses(long now) {
    List<Shipment> shipments = shipments();
    processCheckAtMillis =
        now + Math.max(MIN_PROCESS_CHECK_MILLIS, shipments.size() / PROCESS_CHECKS_PER_MILLI);
    for (Shipment shipment : shipments) {
      if (!shipment.isOver()) {
        attempt(() -> shipment.checkProcessIfQuiet(clock.wallMicros()));
      }
    }
  }

  private void reportSpoolUse() {
    List<Shipment> shipments = shipments();
    Message use =
        new Message.SpoolUse(
            shipments.size(),
            shipments.stream().mapToLong(s -> Math.max(0, s.length - s.released())).sum(),
            shipments.stream().mapToLong(s -> Math.max(0, s.length - s.confirmed())).sum(),
            spoolTrouble.recent());
    router.links().stream().filter(StoreLink::isWritable).forEach(link -> link.send(use));
  }

  /** Takes up the runs that the cluster knows. The spools of any other wait untouched. */
  private void findRuns(boolean fresh) throws IOException {
    if (view == null) {
      return;
    }
    String clusterId = view.cluster();
    Set<String> names = new LinkedHashSet<>(spools.runNames(fresh, this::noteTrouble));
    names.addAll(runs.keySet());
    view.runs().stream()
        .filter(run -> run.awaitedHosts().contains(host))
        .forEach(run -> names.add(run.name()));
    for (String name : names) {
      if (onlyRun == null || onlyRun.equals(name)) {
        attempt(() -> takeUp(name, clusterId));
      }
    }
  }

  private void takeUp(String name, String clusterId) throws IOException {
    ClusterView.Run known = knownRuns.get(name);
    boolean deleted = known != null && known.state() == RunState.DELETED;
    if (known == null || foreignRuns.contains(name) || (runs.containsKey(name) && !deleted)) {
      return;
    }
    Spools.Run run = spools.run(name);
    if (!run.claimFor(clusterId)) {
      if (run.histories(true).isEmpty()) {
        run.delete();
      } else {
        foreignRuns.add(name);
        warnings.warn(
            "Not shipping run "
                + name
                + ": its spools here belong to a run of that name on another cluster");
      }
    } else if (deleted) {
      RunShipping shipping = runs.remove(name);
      if (shipping != null) {
        shipping.close();
      }
      run.delete();
      spools.runNames(true, this::noteTrouble);
    } else {
      runs.put(name, new RunShipping(name, run, this, endedKept));
      if (known.state() == RunState.RUNNING && registered && !leaving) {
        // An earlier shipper's request to retire may have been committed late.
        register();
      }
    }
  }

  private void tryToRetire() throws IOException {
    findRuns(true);
    boolean ready = true;
    for (Map.Entry<String, RunShipping> run : runs.entrySet()) {
      ready &= run.getValue().prepareToRetire(isFinished(run.getKey()));
    }
    if (ready && requests.isEmpty()) {
      leaving = true;
      if (onlyRun == null) {
        requests.add(new HostRequest.Retire(host), () -> retired = true);
      } else {
        retired = true;
      }
    }
  }

  /** Whether to use a store. One of another cluster is taken only when the old cluster is gone. */
  boolean admits(String storesCluster, Address store) {
    if (!storesCluster.equals(cluster)) {
      if (router.isConnected()) {
        warnings.warn("Ignoring " + store + ", which belongs to another cluster");
        return false;
      }
      forgetCluster();
      cluster = storesCluster;
      register();
    } else if (registered && !leaving && !router.isConnected()) {
      register(); // A user may have had the host forgotten while it was away.
    }
    routeSoon();
    return true;
  }

  private void register() {
    if (onlyRun == null) {
      requests.add(new HostRequest.Register(host), () -> registered = true);
    }
  }

  void viewReceived(ClusterView next) {
    if (view == null || next.version() >= view.version()) {
      view = next;
      knownRuns = new HashMap<>();
      next.runs().forEach(run -> knownRuns.put(run.name(), run));
      placement = new Placement(next.members());
      viewHandled = false;
      routeSoon();
    }
  }

  void routeSoon() {
    routed = false;
  }

  /** Whether the cluster has answered and, unless it ships only one run, knows this host. */
  public boolean isReady() {
    return view != null && (registered || onlyRun != null);
  }

  /** Asks it to take the host off the cluster's list, once everything is shipped and listed. */
  public void retire() {
    retiring = true;
  }

  /**
   * Whether some history may be unshipped: a process lives, bytes are unconfirmed, or it cannot
   * tell.
   */
  public boolean hasUnshipped() {
    try {
      return view == null
          ? !spools.runNames(true, this::noteTrouble).isEmpty()
          : !spoolTrouble.recent().isEmpty()
              || !shipments().stream().allMatch(Shipment::isDelivered);
    } catch (IOException e) {
      return true;
    }
  }

  public boolean isRetired() {
    return retired;
  }

  /** Lets go of the spools. */
  public void close() {
    forgetCluster();
  }

  private void forgetCluster() {
    runs.values().forEach(RunShipping::close);
    runs.clear();
    foreignRuns.clear();
    requests.clear();
    view = null;
    registered = false;
    leaving = false;
  }

  private boolean isFinished(String run) {
    ClusterView.Run known = knownRuns.get(run);
    return known != null && known.state() == RunState.FINISHED;
  }

  private List<Shipment> shipments() {
    return runs.values().stream().flatMap(run -> run.shipments().stream()).toList();
  }

  /** Trouble with one spool must not stop the others. Everything here is tried again later. */
  private void attempt(SpoolWork work) {
    try {
      work.run();
    } catch (IOException e) {
      noteTrouble(e);
    }
  }

  private void noteTrouble(IOException e) {
    spoolTrouble.warn(
        e instanceof AccessDeniedException
            ? "Cannot use " + e.getMessage() + ": run the shipper as the user of the application"
            : "Trouble with a spool: " + e);
  }
}
