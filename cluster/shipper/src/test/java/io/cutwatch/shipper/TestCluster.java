package io.cutwatch.shipper;

import io.cutwatch.model.Clocks;
import io.cutwatch.model.DelayBudget;
import io.cutwatch.model.RunFacts;
import io.cutwatch.store.StoreConfig;
import io.cutwatch.store.StoreServer;
import io.cutwatch.wire.Address;
import io.cutwatch.wire.Clearance;
import io.cutwatch.wire.ClusterView;
import io.cutwatch.wire.Credential;
import io.cutwatch.wire.HostId;
import io.cutwatch.wire.HostRequest;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.BooleanSupplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Real stores on loopback, with a list of requests in place of the ledger. */
final class TestCluster implements AutoCloseable {
  static final String RUN = "soak";

  final List<HostRequest> requests = new CopyOnWriteArrayList<>();
  final List<Address> addresses = new CopyOnWriteArrayList<>();

  private final Path directory;
  private final @Nullable Credential credential;
  private final List<StoreServer> stores = new CopyOnWriteArrayList<>();
  private List<ClusterView.Run> runs = List.of();
  private List<HostId> hosts = List.of();
  private long version;

  TestCluster(Path directory, int nodes, @Nullable Credential credential) {
    this.directory = directory;
    this.credential = credential;
    growTo(nodes);
  }

  void growTo(int nodes) {
    for (int node = stores.size(); node < nodes; node++) {
      stores.add(start(node, new Address(Address.LOOPBACK, 0)));
      addresses.add(store(node).address());
    }
    publish();
  }

  StoreServer store(int node) {
    return stores.get(node);
  }

  Path directory(int node) {
    return directory.resolve("node-" + node);
  }

  void restart(int node) {
    stores.set(node, start(node, addresses.get(node)));
    publish();
  }

  void setRun(ClusterView.RunState state, String... awaitedHosts) {
    setRuns(
        List.of(
            new ClusterView.Run(RUN, state, Stream.of(awaitedHosts).map(HostId::named).toList())));
  }

  synchronized void setRuns(List<ClusterView.Run> all) {
    runs = all;
    publish();
  }

  List<RunFacts.Listed> listed() {
    return requests.stream()
        .filter(HostRequest.ListHistories.class::isInstance)
        .flatMap(request -> ((HostRequest.ListHistories) request).histories().stream())
        .distinct()
        .toList();
  }

  /** The readable length of each history on a node. */
  Map<Long, Long> lengths(int node) {
    Map<Long, Long> lengths = new ConcurrentHashMap<>();
    store(node).histories(RUN, (run, history, length, alive) -> lengths.put(history, length));
    return lengths;
  }

  byte[] bytes(int node, long history) {
    byte[] bytes = new byte[lengths(node).getOrDefault(history, 0L).intValue()];
    store(node).read(RUN, history, 0, bytes, bytes.length);
    return bytes;
  }

  static void await(String what, BooleanSupplier condition) throws InterruptedException {
    for (int tries = 0; !condition.getAsBoolean(); tries++) {
      if (tries > 6_000) {
        throw new AssertionError("gave up waiting for " + what);
      }
      Thread.sleep(10);
    }
  }

  private StoreServer start(int node, Address address) {
    return StoreServer.start(
        new StoreConfig("n" + node, directory(node), address, credential),
        (run, history, length, alive) -> {},
        this::take);
  }

  private synchronized CompletableFuture<List<Long>> take(HostRequest request) {
    if (request instanceof HostRequest.Register register) {
      hosts = List.of(register.host());
      publish();
    }
    if (!(request instanceof HostRequest.ConfirmView)) {
      requests.add(request);
    }
    return CompletableFuture.completedFuture(List.of());
  }

  /** As the ledger does once the host has listed a history that it has yet to ship. */
  synchronized void awaitDelivery() {
    runs =
        List.of(
            new ClusterView.Run(
                RUN,
                ClusterView.RunState.FINISHED,
                List.of(),
                ClusterView.Run.UNKNOWN_START,
                hosts,
                Clocks.DEFAULT_TOLERANCE_MICROS,
                0,
                "",
                DelayBudget.DEFAULT_MILLIS,
                Clearance.NONE,
                null));
    publish();
  }

  /** The last to register. */
  synchronized HostId host() {
    return hosts.get(0);
  }

  List<ClusterView.Member> members() {
    return IntStream.range(0, addresses.size())
        .mapToObj(node -> new ClusterView.Member("n" + node, addresses.get(node)))
        .toList();
  }

  private synchronized void publish() {
    ClusterView view = new ClusterView(directory.toString(), ++version, 0, members(), runs, hosts);
    stores.forEach(store -> store.viewChanged(view));
  }

  @Override
  public void close() {
    stores.forEach(StoreServer::close);
  }
}
