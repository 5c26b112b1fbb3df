package io.cutwatch.server;

import io.cutwatch.api.DebuggerException;
import io.cutwatch.model.BadInputException;
import io.cutwatch.node.DataDirectory;
import io.cutwatch.node.LocalPeer;
import io.cutwatch.node.Resources;
import io.cutwatch.node.checking.CheckerHost;
import io.cutwatch.node.checking.Checkers;
import io.cutwatch.node.checking.DetectionGate;
import io.cutwatch.node.checking.HealthRound;
import io.cutwatch.node.checking.Insights;
import io.cutwatch.node.checking.JobSnapshots;
import io.cutwatch.node.checking.LedgerRoom;
import io.cutwatch.node.checking.Lenders;
import io.cutwatch.node.checking.MemoryAccount;
import io.cutwatch.node.checking.NodeContext;
import io.cutwatch.node.checking.Plans;
import io.cutwatch.node.checking.Spreader;
import io.cutwatch.node.checking.Standby;
import io.cutwatch.node.checking.ThreadScheduler;
import io.cutwatch.node.handover.AbsenceMarker;
import io.cutwatch.node.handover.CopyVerifier;
import io.cutwatch.node.handover.LengthRecorder;
import io.cutwatch.node.histories.StoredHistories;
import io.cutwatch.node.peers.NodeHealth;
import io.cutwatch.node.peers.Peer;
import io.cutwatch.node.peers.Peers;
import io.cutwatch.node.requests.Leaves;
import io.cutwatch.node.requests.LedgerChanges;
import io.cutwatch.node.requests.LocalDebugger;
import io.cutwatch.node.retention.Retainer;
import io.cutwatch.node.waiting.UnavailableException;
import io.cutwatch.os.Daemons;
import io.cutwatch.os.Headroom;
import io.cutwatch.server.http.AccessGuard;
import io.cutwatch.server.http.ApiRoutes;
import io.cutwatch.server.http.DetectionStream;
import io.cutwatch.server.http.HttpServer;
import io.cutwatch.server.http.LedgerRoutes;
import io.cutwatch.server.http.LivePage;
import io.cutwatch.server.http.Metrics;
import io.cutwatch.server.http.PeerRoutes;
import io.cutwatch.server.http.ProjectGuard;
import io.cutwatch.server.http.RequestMemory;
import io.cutwatch.server.http.ViewerAccess;
import io.cutwatch.server.raft.LedgerStatus;
import io.cutwatch.server.raft.RaftLedger;
import io.cutwatch.server.raft.admission.RaftLedgerConfig;
import io.cutwatch.server.rocksdb.DiskTable;
import io.cutwatch.store.StoreAccount;
import io.cutwatch.store.StoreConfig;
import io.cutwatch.wire.Address;
import java.lang.System.Logger.Level;
import java.time.Duration;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.locks.LockSupport;

/** One node of a cluster: a store, a ledger, checkers and the HTTP API. */
public final class Node implements AutoCloseable {
  private static final System.Logger LOG = System.getLogger(Node.class.getName());
  private static final Duration ROUND = Duration.ofMillis(500);

  private static final int LEAST_VOTERS = 3;

  private final NodeConfig config;
  private final Resources resources;
  private final RaftLedger ledger;
  private final Membership membership;
  private final StoredHistories store;
  private final List<Runnable> handover;
  private final CheckerHost host;
  private final Retainer retainer;
  private final Standby standby;
  private final Spreader spreader;
  private final JobSnapshots saved;
  private final LocalPeer local;
  private final Peers peers;
  private final CompletableFuture<Void> terminated = new CompletableFuture<>();
  private final AtomicBoolean serving = new AtomicBoolean();
  private boolean entered;

  private Node(NodeConfig config, Duration absentAfter, Resources resources) {
    this.config = config;
    this.resources = resources;
    Address self = config.self();
    DiskTable.requireUsable(config.directory());
    DataDirectory data = resources.add(DataDirectory.open(config.directory()));
    ledger = resources.add(startLedger(config, data));
    var owner = new StoreOwner(data.store());
    Membership cluster = new Membership(config, ledger, owner);
    membership = cluster;

    var checkers = new Checkers();
    var storeConfig =
        new StoreConfig(
            self.toString(), data.store(), config.listen().store(), config.credential());
    store =
        resources.add(new StoredHistories(storeConfig, checkers, ledger, own -> cluster.stores()));

    var plans = new Plans(self, ledger.view(), cluster::members);
    var scheduler = resources.add(new ThreadScheduler());
    Executor background = task -> Daemons.start("snapshots", task);
    saved =
        new JobSnapshots(
            new JobSnapshots.Config(
                ledger,
                store,
                data.checkers(),
                (job, states) -> Lenders.among(peers(), plans.likelyLenders(job), job, states),
                scheduler,
                background,
                true));
    resources.add(saved);
    local =
        new LocalPeer(
            data,
            store,
            checkers,
            saved,
            new Insights(ledger, checkers, saved),
            ledger.view(),
            this::upkeep,
            () -> quorum(ledger.status()));
    peers = resources.add(new Peers(self, local, cluster::lastKnownMembers, config.credential()));

    standby = new Standby(ledger.view(), plans);
    spreader = new Spreader(ledger, plans, peers::spooledBytes);
    long keptBytes = Headroom.keptFromDetections(data.ledger().toFile().getTotalSpace());
    var room = new LedgerRoom(peers, () -> ledger.status().voters(), keptBytes);
    var context =
        new NodeContext(
            scheduler,
            new DetectionGate(ledger, room::hasRoom),
            store,
            saved,
            MemoryAccount.ofNode());
    host = resources.add(new CheckerHost(checkers, context, standby::jobs, standby::leadOf));
    host.alsoMirror(plans::readsForUpkeep);
    var changes = new LedgerChanges();
    ledger.addListener(changes);
    var departures = new Departures(this::remove);
    var debugger =
        new LocalDebugger(
            new LocalDebugger.Parts(ledger, changes, peers, departures::await), UUID::randomUUID);
    var upkeep =
        new Retainer.Parts(
            ledger, store, peers, plans, scheduler, background, debugger, Retainer.Endings.USUAL);
    retainer = resources.add(new Retainer(upkeep, data.baseAges()));
    handover = handoverAgents(scheduler, absentAfter);
    serveHttp(debugger, local);
    resources.add(changes);
    resources.add(departures);
  }

  private List<Runnable> handoverAgents(ThreadScheduler scheduler, Duration absentAfter) {
    String self = config.self().toString();
    var recorder = resources.add(new LengthRecorder(self, ledger, store.account()));
    var verifier = resources.add(new CopyVerifier(self, ledger, store.account()));
    var absences = resources.add(new AbsenceMarker(self, ledger, store.account(), absentAfter));
    return List.of(
        scheduler.wakerOf("lengths", recorder),
        scheduler.wakerOf("verifier", verifier),
        scheduler.wakerOf("absences", absences));
  }

  private void serveHttp(LocalDebugger debugger, LocalPeer local) {
    Address self = config.self();
    var memory = new RequestMemory();
    var api = new ApiRoutes(debugger, memory, serving::get);
    var projects = new ProjectGuard(debugger, ledger.view());
    var metrics = new Metrics(debugger, ledger.view());
    resources.add(
        HttpServer.forMembers(
            self,
            config.listen(),
            config.credential(),
            List.of(
                new AccessGuard(config.credential(), debugger, ledger.view(), serving::get),
                projects,
                api,
                new DetectionStream(debugger, memory, this::isInTouch),
                new PeerRoutes(local),
                new LedgerRoutes(ledger.forcing()),
                new LivePage(self, /* readOnly= */ false),
                metrics)));
    ViewerAccess viewers = config.viewers();
    if (viewers != null) {
      RequestMemory ofViewers = memory.partForViewers();
      resources.add(
          HttpServer.forViewers(
              config.listen().host(),
              viewers,
              List.of(
                  projects,
                  new ApiRoutes(debugger, ofViewers, serving::get).withoutChanges(),
                  new DetectionStream(debugger, ofViewers, this::isInTouch),
                  new LivePage(self, /* readOnly= */ true),
                  metrics)));
    }
  }

  /** Returns once the node listens. It serves requests once it has caught up with its cluster. */
  public static Node start(NodeConfig config) {
    return start(config, AbsenceMarker.PATIENCE);
  }

  static Node start(NodeConfig config, Duration absentAfter) {
    Node node = Resources.build(resources -> new Node(config, absentAfter, resources));
    Daemons.start("node", node::run);
    return node;
  }

  private static RaftLedger startLedger(NodeConfig config, DataDirectory data) {
    boolean alone = config.peers().stream().allMatch(config.self()::equals);
    if (config.start() == NodeConfig.Start.RESTART && alone && !data.hasLedger()) {
      throw new BadInputException(
          config.directory()
              + " holds no node. Initialise a new cluster, or join one by naming any of its nodes");
    }
    boolean initialise = config.start() == NodeConfig.Start.INITIALISE;
    return RaftLedger.start(
        new RaftLedgerConfig(
            config.self(),
            config.listen(),
            data.ledger(),
            initialise,
            config.peers(),
            config.credential()));
  }

  private void remove(UUID request, Address node) {
    ledger.removeNode(request, node, () -> new Leaves(ledger.view(), peers).awaitHandover(node));
  }

  private Peers peers() {
    return peers;
  }

  private Peer.Upkeep upkeep(String run) {
    return retainer.upkeep(run);
  }

  /** Whether it has caught up, knows the ledger's leader, and applies its commits. */
  public boolean isInTouch() {
    return quorum(ledger.status()).inTouch();
  }

  private NodeHealth.Quorum quorum(LedgerStatus status) {
    String waitingFor =
        status.waitingFor().isEmpty() && awaitsVote(status) ? "a vote" : status.waitingFor();
    return new NodeHealth.Quorum(
        serving.get() && status.leader() != null && !status.stalled(),
        status.role() == LedgerStatus.Role.LEADER,
        status.role() != LedgerStatus.Role.OBSERVER,
        status.voters().size(),
        waitingFor);
  }

  /** Until it has its vote back, the cluster cannot yet afford to lose another node. */
  private boolean awaitsVote(LedgerStatus status) {
    return status.role() == LedgerStatus.Role.OBSERVER
        && !membership.isLeaving()
        && (status.voters().contains(config.self()) || status.voters().size() < LEAST_VOTERS);
  }

  private void run() {
    try {
      while (!terminated.isDone()) {
        round();
        LockSupport.parkNanos((serving.get() ? ROUND : ROUND.dividedBy(10)).toNanos());
      }
    } catch (RuntimeException | Error e) {
      terminated.completeExceptionally(e);
    }
  }

  private void round() {
    store.failIfStopped();
    local.readMeters(System.nanoTime());
    try {
      if (!entered) {
        membership.enter();
        if (ledger.view().clusterId() == 0 || !store.undoWhatTheLedgerLacks()) {
          return;
        }

        store.trustRevokedWhile(ledger::hearsOfCommits);
        store.followLedger();
        host.start();
        retainer.start();
        handover.forEach(Runnable::run);
        entered = true;
      }
      if (!serving.get() && !awaitsVote(ledger.status())) {
        serving.set(true);
        LOG.log(Level.INFO, "Node {0} has caught up and is serving", config.self());
      }
      if (!membership.wasRemoved()) {
        reviewPlacement();
      } else {
        LOG.log(Level.INFO, "Node {0} has been removed from the cluster", config.self());
        serving.set(false);
        terminated.complete(null);
      }
    } catch (UnavailableException e) {
      LOG.log(Level.DEBUG, "The ledger has not caught up", e);
    }
  }

  private void reviewPlacement() {
    var round = new HealthRound(peers);
    if (standby.review(round, System.nanoTime())) {
      host.clusterChanged();
    }
    saved.keep(standby.kept(), node -> peers.at(node).snapshots());
    spreader.review(round, ledger.status().role() == LedgerStatus.Role.LEADER, System.nanoTime());
  }

  RaftLedger ledger() {
    return ledger;
  }

  StoreAccount account() {
    return store.account();
  }

  /**
   * Blocks until the node is closed, or is removed from its cluster. Close it afterwards.
   *
   * @throws BadInputException if the cluster does not take it back
   * @throws DebuggerException if it failed
   */
  public void awaitTermination() throws InterruptedException {
    try {
      terminated.get();
    } catch (ExecutionException e) {
      if (e.getCause() instanceof BadInputException refusal) {
        throw refusal;
      }
      throw new DebuggerException("the node failed: " + e.getCause(), e);
    }
  }

  @Override
  public void close() {
    terminated.complete(null);
    resources.close();
  }
}
