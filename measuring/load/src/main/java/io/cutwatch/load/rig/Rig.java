package io.cutwatch.load.rig;

import io.cutwatch.api.Debugger;
import io.cutwatch.api.DebuggerException;
import io.cutwatch.api.Status;
import io.cutwatch.launch.Launcher;
import io.cutwatch.launch.LocalCluster;
import io.cutwatch.model.BadInputException;
import io.cutwatch.wire.Address;
import java.io.IOException;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** A cluster and the hosts that load it, ready for one run after another. */
public final class Rig implements AutoCloseable {
  public static final int MAX_SHIPPERS = 1_000;

  private static final Duration SHIPPER_TIMEOUT = Duration.ofMinutes(2);
  private static final long POLL_MS = 100;

  private final ClusterAccess cluster;
  private final @Nullable LocalCluster ownCluster;
  private final Workspace workspace;
  private final Debugger debugger;
  private final List<Address> members;
  private final List<Host> all = new ArrayList<>();
  private final List<Host> running = new ArrayList<>();
  private final List<Lookout> lookouts = new ArrayList<>();
  private final List<String> shippers = new ArrayList<>();
  private final List<Service> services = new ArrayList<>(List.of(new Service(running)));
  private final List<Host> ofOtherRuns = new ArrayList<>();
  private List<Host> withNodes = List.of();

  private Rig(Workspace workspace, ClusterAccess cluster, @Nullable LocalCluster ownCluster) {
    this.workspace = workspace;
    this.cluster = cluster;
    this.ownCluster = ownCluster;
    debugger = cluster.connect();
    members = ownCluster == null ? cluster.members() : ownCluster.addresses();
  }

  /** Starts the nodes and the shippers on this machine. They end with the workspace. */
  public static Rig local(Workspace workspace, int count, List<Integer> shippers)
      throws IOException, InterruptedException {
    LocalCluster nodes = LocalCluster.start(workspace.resolve("cluster"), count);
    for (int node = 0; node < count; node++) {
      workspace.adopt(nodes.pid(node));
    }
    var access = new ClusterAccess(nodes.addresses(), Launcher.inheritedCredential());
    Rig rig = new Rig(workspace, access, nodes);
    rig.addHosts(List.of(), shippers);
    return rig;
  }

  /**
   * Uses a running cluster. The service runs at the agents, or here, on hosts with so many shippers
   * each, if there are none.
   */
  public static Rig against(
      Workspace workspace, ClusterAccess cluster, List<Address> agents, List<Integer> shippers)
      throws IOException, InterruptedException {
    Rig rig = new Rig(workspace, cluster, null);
    rig.addHosts(agents, shippers);
    return rig;
  }

  private void addHosts(List<Address> agents, List<Integer> shippersHere)
      throws IOException, InterruptedException {
    for (int count : agents.isEmpty() ? shippersHere : List.of(0)) {
      LocalHost here = new LocalHost(workspace, Address.LOOPBACK);
      all.add(here);
      if (count > 0) {
        here.startShippers(count, cluster, ownCluster == null);
        running.add(here);
      }
    }
    var credential = cluster.credential();
    List<RemoteHost> remote = Hosts.onEach(agents, agent -> new RemoteHost(agent, credential));
    List<Boolean> ships = Hosts.onEach(remote, host -> !host.shippers().isEmpty());
    for (int at = 0; at < agents.size(); at++) {
      if (ships.get(at)) {
        all.add(remote.get(at));
        running.add(remote.get(at));
      } else {
        remote.get(at).close();
        lookouts.add(new Lookout(agents.get(at), credential, members));
      }
    }
    Hosts.onEach(running, Host::shippers).forEach(shippers::addAll);
    if (running.isEmpty()) {
      throw new BadInputException("every agent only measures, so none can run the service");
    }
    awaitShippers();
  }

  /** Until this is called, {@link #usage} covers only the shippers, and needs no other program. */
  public void measureNodes() throws IOException {
    List<Integer> counts = Hosts.onEach(all, host -> host.measure(members));
    withNodes =
        IntStream.range(0, all.size()).filter(at -> counts.get(at) > 0).mapToObj(all::get).toList();
    Hosts.onEach(lookouts, Lookout::start);
  }

  private void awaitShippers() throws IOException, InterruptedException {
    Instant deadline = Instant.now().plus(SHIPPER_TIMEOUT);
    Set<String> awaited = new TreeSet<>(shippers);
    while (true) {
      debugger.status().hosts().stream()
          .filter(Status.Host::connected)
          .forEach(host -> awaited.remove(host.name()));
      if (awaited.isEmpty()) {
        return;
      }
      if (Instant.now().isAfter(deadline)) {
        throw new DebuggerException("these shippers have not reached the cluster: " + awaited);
      }
      // Throws with the shipper's own words if it has stopped.
      Hosts.tellEach(running, Host::shippers);
      Thread.sleep(POLL_MS);
    }
  }

  public Debugger debugger() {
    return debugger;
  }

  /** A client that gets every answer from one node. The caller closes it. */
  public Debugger debuggerAt(Address node) {
    return cluster.connect(node);
  }

  public List<Address> nodes() {
    return members;
  }

  public List<String> shippers() {
    return List.copyOf(shippers);
  }

  /** The means to break nodes, if this rig started them. */
  public Optional<Saboteur> saboteur() {
    return Optional.ofNullable(ownCluster).map(nodes -> new Saboteur(this, nodes, workspace));
  }

  /** The service of one of several runs at once, counted from 0. Agents have only the first. */
  public Service service(int run) {
    while (services.size() <= run) {
      List<Host> hosts =
          running.stream().<Host>map(host -> ((LocalHost) host).forAnotherRun()).toList();
      ofOtherRuns.addAll(hosts);
      services.add(new Service(hosts));
    }
    return services.get(run);
  }

  /** Thread-safe. It lacks the nodes that are on no host. */
  public Usage usage() throws IOException {
    List<Usage> parts = Hosts.onEach(all, Host::usage);
    parts.addAll(Hosts.onEach(lookouts, Lookout::usage));
    return Usage.merge(parts);
  }

  /** Call {@link #measureNodes} first. */
  public Profiles startProfiles() throws IOException {
    List<Host> hosts = new ArrayList<>(all);
    lookouts.forEach(lookout -> hosts.add(lookout.host()));
    return new Profiles(hosts);
  }

  /** Call it often, since the counters of a connection go when it closes. */
  public void readNodeMeters() throws IOException {
    Hosts.onEach(withNodes, Host::usage);
    lookouts.forEach(Lookout::refresh);
  }

  @Override
  public void close() throws IOException {
    debugger.close();
    lookouts.forEach(Lookout::close);
    all.addAll(ofOtherRuns);
    for (Host host : all) {
      host.close();
    }
  }
}
