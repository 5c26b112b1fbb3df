package io.cutwatch.server;

import static io.cutwatch.node.Patience.PATIENCE;
import static io.cutwatch.node.Patience.eventually;
import static org.assertj.core.api.Assertions.assertThat;

import io.cutwatch.api.ClusterClient;
import io.cutwatch.api.Debugger;
import io.cutwatch.api.Report;
import io.cutwatch.launch.FreePorts;
import io.cutwatch.ledger.Command;
import io.cutwatch.ledger.Member;
import io.cutwatch.ledger.Run;
import io.cutwatch.node.handover.AbsenceMarker;
import io.cutwatch.os.Directories;
import io.cutwatch.probe.Probe;
import io.cutwatch.probe.spool.Spool;
import io.cutwatch.probe.spool.SpoolEntry;
import io.cutwatch.probe.spool.SpoolReader;
import io.cutwatch.server.raft.RaftLedger;
import io.cutwatch.shipper.Shipper;
import io.cutwatch.shipper.ShipperConfig;
import io.cutwatch.store.StoreAccount;
import io.cutwatch.wire.Address;
import io.cutwatch.wire.Credential;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;

/** Real nodes in this process, on loopback, with one host's shipper. */
public final class TestCluster implements AutoCloseable {
  final List<Address> addresses;
  final Debugger client;

  /** For the nodes that start from now on. With 0 they name none. */
  int zones;

  private final List<Address> spare;
  private final @Nullable Path viewers;
  private final Path root;
  private final Duration absentAfter;
  private final @Nullable Credential credential;
  private final Map<Integer, Node> nodes = new ConcurrentHashMap<>();
  private @Nullable Shipper shipper;

  TestCluster(Path root, int size, @Nullable Credential credential) {
    this(root, size, credential, null);
  }

  /** With {@code viewers}, each node also serves them, on {@link #viewersPort}. */
  TestCluster(Path root, int size, @Nullable Credential credential, @Nullable Path viewers) {
    this(root, size, credential, viewers, 0, AbsenceMarker.PATIENCE);
  }

  private TestCluster(
      Path root,
      int size,
      @Nullable Credential credential,
      @Nullable Path viewers,
      int zones,
      Duration absentAfter) {
    this.absentAfter = absentAfter;
    this.zones = zones;
    this.root = root;
    this.credential = credential;
    this.viewers = viewers;
    List<Address> free = FreePorts.forNodes(viewers == null ? size : 2 * size);
    addresses = free.subList(0, size);
    spare = free.subList(size, free.size());
    for (int i = 0; i < size; i++) {
      start(i, NodeConfig.Start.INITIALISE);
    }
    client = new ClusterClient(addresses, credential, PATIENCE);
  }

  /** The nodes are dealt out over so many zones. */
  static TestCluster inZones(Path root, int size, int zones) {
    return new TestCluster(root, size, null, null, zones, AbsenceMarker.PATIENCE);
  }

  /** A node that is silent for so long has its copies made again elsewhere. */
  static TestCluster withPatience(Path root, int size, Duration absentAfter) {
    return new TestCluster(root, size, null, null, 0, absentAfter);
  }

  int viewersPort(int node) {
    return spare.get(node).port();
  }

  Path directory(int node) {
    return root.resolve("node-" + node);
  }

  Node start(int node, NodeConfig.Start start) {
    Address self = addresses.get(node);
    var access = viewers == null ? null : ViewerFiles.load(viewers, viewersPort(node));
    Node started =
        Node.start(
            new NodeConfig(self, self, directory(node), start, addresses, credential, access)
                .inZone(zones == 0 ? null : "zone-" + node % zones),
            absentAfter);
    nodes.put(node, started);
    return started;
  }

  void stop(int node) {
    Objects.requireNonNull(nodes.remove(node)).close();
  }

  /** Deletes the history on a node that is stopped. */
  void emptyStore(int node) {
    try {
      for (Path file : Directories.list(directory(node).resolve("store"))) {
        if (file.getFileName().toString().matches("(pages|run)-.*")) {
          Directories.deleteTree(file);
        }
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** As a node does when it joins. */
  void enrol(Address node) {
    var member = new Command.PutMember(new Member(node.toString()));
    nodes.values().iterator().next().ledger().submit(member).join();
  }

  RaftLedger ledger(int node) {
    return Objects.requireNonNull(nodes.get(node)).ledger();
  }

  StoreAccount account(int node) {
    return Objects.requireNonNull(nodes.get(node)).account();
  }

  /** As some node's ledger has it. */
  Run run(String name) {
    return nodes.values().iterator().next().ledger().view().run(name);
  }

  void startShipper() throws InterruptedException {
    List<Address> stores = addresses.stream().map(Address::store).toList();
    shipper =
        Shipper.start(new ShipperConfig("host", root.resolve("spool"), stores, credential, null));
    assertThat(shipper.awaitReady(PATIENCE)).isTrue();
  }

  void stopShipper() {
    if (shipper != null) {
      shipper.close();
      shipper = null;
    }
  }

  /** Waits until the stores alone have what the processes have written so far. */
  void awaitFreedSpools() {
    eventually(
        "the spools are freed",
        () -> {
          try {
            var spool = new Spool(root.resolve("spool"));
            for (var run : spool.runs()) {
              for (SpoolEntry history : run.histories()) {
                try (SpoolReader reader = history.open()) {
                  if (reader.released() < reader.length()) {
                    return false;
                  }
                }
              }
            }
            return true;
          } catch (IOException justDeleted) {
            return false;
          }
        });
  }

  Probe probe(String run, String process) {
    return Probe.builder(process).run(run).spool(root.resolve("spool")).open();
  }

  Report finalReport(String run) {
    assertThat(client.awaitVerdicts(run, PATIENCE)).as("verdicts are final").isTrue();
    return client.report(run, 100);
  }

  @Override
  public void close() {
    client.close();
    stopShipper();
    nodes.values().parallelStream().forEach(Node::close);
  }
}
