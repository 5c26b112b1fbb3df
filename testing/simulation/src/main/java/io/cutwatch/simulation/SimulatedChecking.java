package io.cutwatch.simulation;

import io.cutwatch.checker.Lead;
import io.cutwatch.node.DiskUse;
import io.cutwatch.node.LocalPeer;
import io.cutwatch.node.checking.CheckerHost;
import io.cutwatch.node.checking.Checkers;
import io.cutwatch.node.checking.Insights;
import io.cutwatch.node.checking.Lenders;
import io.cutwatch.node.checking.MemoryAccount;
import io.cutwatch.node.checking.NodeContext;
import io.cutwatch.node.checking.Plans;
import io.cutwatch.node.peers.Job;
import io.cutwatch.node.peers.NodeHealth;
import io.cutwatch.node.peers.Peer;
import io.cutwatch.node.peers.Peers;
import io.cutwatch.node.requests.LedgerChanges;
import io.cutwatch.node.requests.LocalDebugger;
import io.cutwatch.node.retention.Retainer;
import io.cutwatch.store.Store;
import io.cutwatch.wire.Address;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/** Assembles a node's real checking, snapshots and trimming in their simulated surroundings. */
final class SimulatedChecking {
  private static final NodeHealth.Quorum QUORUM = new NodeHealth.Quorum(true, true, true, 1, "");

  static {
    LoggedErrors.watch();
  }

  private record RoomyDisk(long freeBytes, long checkerBytes) implements DiskUse {}

  final SimulatedSnapshots snapshots;
  final LocalPeer local;
  private final World world;
  private final SimulatedNode node;
  private final SimulatedReplica ledger;
  private final StoreHistories histories;
  private final Peers peers;
  private final Plans plans;
  private final BlockingTasks tasks;
  private @Nullable Retainer retainer;

  /** The world says which nodes check, and draws which of them take themselves for the first. */
  SimulatedChecking(
      World world, SimulatedNode node, Store store, SimulatedReplica ledger, Checkers checkers) {
    this.world = world;
    this.node = node;
    this.ledger = ledger;
    histories = new StoreHistories(world, node, store);
    tasks = new BlockingTasks(node.life, world.time);
    peers = new Peers(node.address, this::peerAt, this::members, Runnable::run);
    plans = new Plans(node.address, ledger.view(), this::members);
    snapshots = new SimulatedSnapshots(world, node, ledger, histories, this::findLender);
    local =
        new LocalPeer(
            new RoomyDisk(1L << 30, 0),
            histories,
            checkers,
            snapshots.real,
            new Insights(ledger, checkers, snapshots),
            ledger.view(),
            run -> Peer.Upkeep.NONE,
            () -> QUORUM);
    var context =
        new NodeContext(
            new SimulatedScheduler(world, node.life),
            ledger,
            histories,
            snapshots,
            new MemoryAccount(
                (world.spreading.isEnabled() ? 6L * SimulatedSpreading.MAX_SHARES : 4L) << 20));
    new CheckerHost(
            checkers,
            context,
            run -> run.name().equals(World.RUN) ? world.spreading.jobsOf(node, run) : Set.of(),
            job -> List.of(Lead.values()).get(world.random.nextInt(Lead.values().length)))
        .start();
  }

  private List<Address> members() {
    return ledger.view().members().stream().map(member -> Address.parse(member.name())).toList();
  }

  private Peer peerAt(Address address) {
    return SimulatedCalls.between(
        node,
        world.nodes.stream().filter(each -> each.address.equals(address)).findAny().orElseThrow());
  }

  private Lenders.@Nullable Found findLender(Job job, Set<Peer.Index> states) {
    Lenders.Found found = Lenders.among(peers, plans.likelyLenders(job), job, states);
    if (found != null) {
      world.note(node.name + " borrows a snapshot of " + job.origin());
    }
    return found;
  }

  /** From now on it copies that node's snapshots of the job, and no others. */
  void keep(Job job, SimulatedNode source) {
    snapshots.real.keep(Map.of(job, source.address), address -> peers.at(address).snapshots());
  }

  /** Call it whenever the node's ledger has changed. */
  void trimIfDue() {
    if (retainer == null
        && world.retention.enabled
        && world.retention.hasAllWatches(ledger.view())) {
      var requests = new LocalDebugger.Parts(ledger, new LedgerChanges(), peers, (id, left) -> {});
      var parts =
          new Retainer.Parts(
              ledger,
              histories,
              peers,
              plans,
              new HastyScheduler(new SimulatedScheduler(world, node.life), world.retention.haste),
              tasks,
              new LocalDebugger(requests, UUID::randomUUID),
              world.retention.endings);
      retainer = new Retainer(parts, node.caches, Path.of("retention", "ages"));
      retainer.start();
    }
  }

  void end() {
    tasks.end();
  }
}
